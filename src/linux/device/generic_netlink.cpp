#include "device/generic_netlink.hpp"

#include <linux/genetlink.h>

namespace vento {

void visit_elements(ByteSpan list, AttributeHandler handler) {
  const auto visit_element = [](const nlattr* element, void* data) {
    const auto* payload = static_cast<const std::uint8_t*>(mnl_attr_get_payload(element));
    (*static_cast<AttributeHandler*>(data))(NetlinkAttributes({payload, mnl_attr_get_payload_len(element)}));
    return MNL_CB_OK;
  };
  mnl_attr_parse_payload(list.data(), list.size(), visit_element, &handler);
}

GenericFamily GenericNetlinkClient::find_family(std::string_view name, std::string_view group_name) {
  GenericFamily family;
  queue_request(GENL_ID_CTRL, CTRL_CMD_GETFAMILY, NLM_F_DUMP);
  send_query([&](const NetlinkAttributes& attributes) {
    if (attributes.get_string(CTRL_ATTR_FAMILY_NAME) != name) return;
    family.id = attributes.get_value<std::uint16_t>(CTRL_ATTR_FAMILY_ID).value_or(0);
    visit_elements(attributes.get_bytes(CTRL_ATTR_MCAST_GROUPS), [&](const NetlinkAttributes& group) {
      if (group.get_string(CTRL_ATTR_MCAST_GRP_NAME) == group_name)
        family.group = group.get_value<std::uint32_t>(CTRL_ATTR_MCAST_GRP_ID).value_or(0);
    });
  });
  return family;
}

nlmsghdr& GenericNetlinkClient::queue_request(std::uint16_t family_id, std::uint8_t command,
                                              std::uint16_t flags) {
  return client_.queue_request(family_id, flags, genlmsghdr{.cmd = command, .version = 1});
}

int GenericNetlinkClient::send_query(const AttributeHandler& handler) {
  return client_.send_query([&](const nlmsghdr& reply) { handler({reply, sizeof(genlmsghdr)}); });
}

}  // namespace vento

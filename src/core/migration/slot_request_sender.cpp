#include "migration/slot_request_sender.hpp"

namespace vento {

void SlotRequestSender::send_request(const Path& path, SlotRequest request, bool is_urgent) {
  std::erase_if(request.confirmed_revocations,
                [&](GrantId grant) { return held_locators_.is_grant_in_use(grant); });
  if (request.is_withdrawal()) {
    // No locator was derived from a withdrawn grant, but a reclaim asks for the slot of an existing one.
    const auto reclaimed =
        request.previous_locator ? Prefix::from_ipv6({*request.previous_locator, 128}) : std::nullopt;
    if (reclaimed && held_locators_.is_slot_in_use(request.group, 0, reclaimed->get_position(0))) return;
  } else if (request.operation == SlotRequest::Operation::kRelease &&
             held_locators_.is_grant_in_use(request.grant)) {
    request.operation = SlotRequest::Operation::kLeave;
  }
  relay_.send_message(path, request, {.coordinator_of = request.group, .is_urgent = is_urgent});
}

}  // namespace vento

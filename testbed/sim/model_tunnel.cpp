#include "sim/model_tunnel.hpp"

#include "directory/user_packet.hpp"

namespace vento::sim {
namespace {

constexpr std::size_t kNextHeaderOffset = 6;
constexpr std::size_t kHeaderSize = 40;

void apply_changes(const std::map<Ipv6Prefix, std::optional<Ipv6Address>>& changes,
                   std::map<Ipv6Prefix, Ipv6Address>& locators) {
  for (const auto& [prefix, locator] : changes) {
    if (locator) {
      locators[prefix] = *locator;
    } else {
      locators.erase(prefix);
    }
  }
}

}  // namespace

Bytes StablePacket::encode_packet() const {
  Bytes packet{0x60, 0, 0, 0, 0, static_cast<std::uint8_t>(payload.size()), static_cast<std::uint8_t>(kind),
               255};
  for (const Ipv6Address& address : {get_stable_address(source), get_stable_address(destination)})
    packet.insert(packet.end(), address.begin(), address.end());
  packet.insert(packet.end(), payload.begin(), payload.end());
  return packet;
}

StablePacket StablePacket::decode_packet(ByteSpan packet) {
  return {static_cast<Kind>(packet[kNextHeaderOffset]), parse_stable_id(parse_source(packet)).value_or(0),
          parse_destination(packet).value_or(0), Bytes(packet.begin() + kHeaderSize, packet.end())};
}

void ModelTunnel::attach_directory(Directory& directory) {
  is_configured_ = true;
  address_ = get_stable_address(directory.get_id());
  for (const auto& [prefix, locator] : routes_) directory.adopt_route(prefix, locator);
  directory.adopt_correspondents(correspondents_);
}

void ModelTunnel::apply_output(const Directory& directory, const DirectoryOutput& output) {
  if (output.new_node_key) address_ = get_stable_address(directory.get_id());
  apply_changes(output.routes, routes_);
  apply_changes(output.correspondents, correspondents_);
}

void ModelTunnel::send_datagram(DirectDatagram datagram) {
  // A datagram needs a locator as its source.
  if (!kernel_.get_locators().empty()) forward_datagram({datagram.locator, std::move(datagram.payload)});
}

bool ModelTunnel::send_packet(const StablePacket& packet) {
  const std::optional<Ipv6Address> locator = find_locator(get_stable_address(packet.destination));
  if (locator && !kernel_.get_locators().empty())
    forward_datagram({.destination = *locator, .payload = packet.encode_packet(), .is_encapsulated = true});
  return locator.has_value();
}

void ModelTunnel::forward_datagram(RoutedDatagram datagram) {
  const InterfaceIndex index = kernel_.find_output_interface(datagram.destination);
  if (index == 0 || datagram.hop_limit == 0) return;
  --datagram.hop_limit;
  network_.send_datagram(node_, index, std::move(datagram));
}

void ModelTunnel::clear_state() {
  is_configured_ = false;
  routes_.clear();
  correspondents_.clear();
}

std::optional<Ipv6Address> ModelTunnel::find_locator(const Ipv6Address& address) const {
  const auto id = parse_stable_id(address);
  const auto route = id ? routes_.find(get_stable_prefix(*id)) : routes_.end();
  return route == routes_.end() ? std::nullopt : std::optional(route->second);
}

}  // namespace vento::sim

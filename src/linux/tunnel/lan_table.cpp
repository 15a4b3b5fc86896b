#include "tunnel/lan_table.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "os/files.hpp"
#include "os/special_prefixes.hpp"
#include "tunnel/devices.hpp"

namespace vento {
namespace {

constexpr std::uint8_t kSubnetLength = 64;
/// Together, that many prefixes and resolvers fit an advertisement of 1,280 bytes.
constexpr std::size_t kMaxPrefixCount = 16;
constexpr std::size_t kMaxFailedRouterCount = 4;
constexpr std::size_t kMaxPrefixFileSize = 4096;
/// MAX_FINAL_RTR_ADVERTISEMENTS of RFC 4861.
constexpr int kFinalAdvertisementCount = 3;
constexpr std::size_t kMaxLanNameSize = 15;
constexpr std::uint32_t kMinLanMtu = 1280;
constexpr Duration kFileCheckInterval = 5s;
constexpr Duration kWriteRetryInterval = 60s;

/// Returns the address that the kernel generates by default (RFC 4291, appendix A).
Ipv6Address make_link_local_address(const MacAddress& mac) {
  Ipv6Address address{0xfe,   0x80,   0,      0,    0,    0,      0,      0,
                      mac[0], mac[1], mac[2], 0xff, 0xfe, mac[3], mac[4], mac[5]};
  address[8] ^= 2U;
  return address;
}

/// Returns whether an IPv6 default route of any table leaves through the interface `index`. The routes
/// through another mesh router on the LAN do not count.
bool has_default_route(NetlinkClient& client, InterfaceIndex index) {
  bool is_found = false;
  client.queue_request(RTM_GETROUTE, NLM_F_DUMP, rtmsg{.rtm_family = AF_INET6});
  client.send_query([&](const nlmsghdr& reply) {
    const auto route = RouteEntry::parse_message(reply);
    if (!route || route->protocol == kGatewayRouteProtocol || route->is_from_mesh_router()) return;
    is_found |= route->interface_index == index && route->prefix.contains(kGlobalSpace);
  });
  return is_found;
}

}  // namespace

LanTable::LanTable(EventLoop& event_loop, NetlinkClient& client, const std::string& state_directory)
    : event_loop_(event_loop), client_(client), path_(state_directory + "/lan-prefixes") {
  // Without the file, the kernel's addresses show the last prefix, unless the host has rebooted.
  load_prefixes();
  saved_text_ = file_text_;
}

bool LanTable::load_prefixes() {
  std::string text;
  try {
    text = read_file(path_, kMaxPrefixFileSize);
  } catch (const std::system_error& error) {
    // These errors last, so the file counts as empty and is replaced.
    const int code = error.code().value();
    if (code != ENOENT && code != EACCES && code != EFBIG) return false;
  }
  if (std::exchange(file_text_, text) == text) return false;
  for (std::size_t start = 0, end = 0; (end = text.find('\n', start)) != std::string::npos; start = end + 1) {
    const std::string line = text.substr(start, end - start);
    const std::size_t separator = line.find(' ');
    if (separator > kMaxLanNameSize) continue;
    const auto address = parse_address(line.substr(separator + 1));
    if (address && kStableSpace.contains({*address, 128})) add_prefix(line.substr(0, separator), *address);
  }
  return true;
}

void LanTable::reconcile_file() {
  if (expiries_.empty() && saved_text_ == file_text_) return;
  if (load_prefixes()) update_at_ = {};
  saved_text_ = file_text_;
  save_prefixes();
}

void LanTable::add_prefix(const std::string& interface_name, const Ipv6Address& address) {
  const std::pair key(interface_name, make_prefix(address, kSubnetLength));
  if (!expiries_.contains(key) && expiries_.size() == kMaxPrefixCount)
    expiries_.erase(std::ranges::min_element(expiries_, {}, [](const auto& entry) { return entry.second; }));
  expiries_[key] = kNever;
}

void LanTable::set_lan(Instant now, std::string interface_name, std::optional<Ipv6Address> address) {
  interface_name_ = std::move(interface_name);
  address_ = address;
  update_interfaces(now);
}

void LanTable::set_router_prefixes(const std::vector<Ipv6Prefix>& prefixes,
                                   std::vector<Ipv6Prefix> failed_prefixes) {
  failed_prefixes.resize(std::min(failed_prefixes.size(), kMaxFailedRouterCount));
  if (std::exchange(router_prefixes_, prefixes) != prefixes) update_at_ = {};
  if (std::exchange(failed_prefixes_, failed_prefixes) != failed_prefixes) update_at_ = {};
}

void LanTable::update_interfaces(Instant now) {
  update_at_ = kNever;
  lan_index_ = 0;
  error_.clear();
  const InterfaceIndex configured_index = interface_name_.empty() ? 0 : find_device(client_, interface_name_);
  if (configured_index != 0 && address_) add_prefix(interface_name_, *address_);
  std::erase_if(expiries_, [now](const auto& entry) { return entry.second <= now; });
  save_prefixes();

  // Two names may denote one interface.
  std::map<InterfaceIndex, LinkEntry> links;
  std::map<InterfaceIndex, std::vector<Ipv6Prefix>> former_prefixes{{configured_index, failed_prefixes_}};
  for (auto& [key, expiry] : expiries_) {
    const std::optional<LinkEntry> link = find_link(client_, key.first.c_str());
    const bool is_lan = link && link->index == configured_index;
    if (link && (!is_lan || address_)) links[link->index] = *link;
    if (is_lan && (!address_ || key.second.contains({*address_, 128}))) continue;
    expiry = std::min(expiry, now + std::chrono::seconds(kAdvertisedLifetimeSeconds));
    update_at_ = std::min(update_at_, expiry);
    if (is_lan && std::ranges::count(router_prefixes_, key.second) != 0) continue;
    if (link) former_prefixes[link->index].push_back(key.second);
  }
  std::erase_if(advertisers_, [&](const auto& entry) { return !links.contains(entry.first); });
  for (const auto& [index, link] : links) {
    try {
      start_advertiser(link, index == configured_index ? address_ : std::nullopt, former_prefixes[index]);
      if (index == configured_index) lan_index_ = index;
    } catch (const std::system_error& error) {
      advertisers_.erase(index);
      update_at_ = std::min(update_at_, now + kKernelCheckInterval);
      if (index == configured_index) error_ = error.what();
    }
  }
}

void LanTable::start_advertiser(const LinkEntry& link, const std::optional<Ipv6Address>& address,
                                std::vector<Ipv6Prefix> former_prefixes) {
  RouterAdvertiser& advertiser = advertisers_.try_emplace(link.index, event_loop_, link.index).first->second;
  // The source is the default router of the hosts, so it changes only if another link-local address replaces
  // it.
  AdvertisementContent content{.source = advertiser.get_content().source,
                               .former_prefixes = std::move(former_prefixes),
                               .is_default_router = address.has_value()};
  const std::vector<AddressEntry> installed = read_addresses(client_);
  int source_rank = 0;
  for (const AddressEntry& entry : installed) {
    if (entry.interface_index != link.index) continue;
    const int rank =
        (entry.is_tentative ? 1 : 3) + (entry.address == advertiser.get_content().source ? 1 : 0);
    if (!kLinkLocalSpace.contains({entry.address, 128})) {
      // Another program may advertise this subnet from the same source, and its hosts need their default
      // route.
      content.is_default_router = true;
    } else if (rank > source_rank) {
      source_rank = rank;
      content.source = entry.address;
    }
  }
  if (address) {
    content.prefix = make_prefix(*address, kSubnetLength);
    if (!contains_address(installed, link.index, *address))
      queue_address(client_, RTM_NEWADDR, {link.index, *address, kSubnetLength});
  } else if (content.is_default_router && has_default_route(client_, link.index)) {
    // The hosts of an uplink have another router, and may never have had a default route through this one.
    content.is_default_router = false;
  }
  // The kernel generates a link-local address only when the carrier appears.
  if (source_rank == 0 && link.has_carrier && !link.is_port) {
    if (content.source == Ipv6Address{}) content.source = make_link_local_address(link.mac_address);
    queue_address(client_, RTM_NEWADDR, {link.index, content.source, kSubnetLength});
  }
  // EACCES: IPv6 is disabled on the interface until it is up and the settings are reconciled.
  execute_requests(client_,
                   link.mtu < kMinLanMtu
                       ? fmt::format("{} has MTU {}, and IPv6 needs {}", link.name, link.mtu, kMinLanMtu)
                       : "cannot add an IPv6 address to " + link.name,
                   EACCES);
  advertiser.set_content(std::move(content));
}

void LanTable::save_prefixes() {
  std::string text;
  for (const auto& [key, expiry] : expiries_)
    text += fmt::format("{} {}\n", key.first, format_address(key.second.address));
  if (std::exchange(saved_text_, text) == text) return;
  try {
    replace_file(path_, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
    file_text_ = text;
  } catch (const std::system_error& error) {
    file_error_ = error.what();
  }
}

void LanTable::poll(Instant now) {
  if (now >= next_file_check_) {
    reconcile_file();
    next_file_check_ = now + (saved_text_ == file_text_ ? kFileCheckInterval : kWriteRetryInterval);
  }
  if (now >= update_at_) update_interfaces(now);
  for (auto entry = advertisers_.begin(); entry != advertisers_.end();) {
    entry->second.poll(now);
    if (entry->first == lan_index_ || entry->second.get_sent_count() < kFinalAdvertisementCount) {
      ++entry;
      continue;
    }
    std::erase_if(expiries_, [&](const auto& expiry) {
      return find_device(client_, expiry.first.first) == entry->first;
    });
    save_prefixes();
    entry = advertisers_.erase(entry);
  }
}

Instant LanTable::get_next_deadline() const {
  Instant deadline = update_at_;
  for (const auto& [index, advertiser] : advertisers_)
    deadline = std::min(deadline, advertiser.get_next_deadline());
  return deadline;
}

}  // namespace vento

#include "gateway/advertisement_listener.hpp"

#include <netinet/icmp6.h>

#include "address/announcement.hpp"
#include "os/clock.hpp"

namespace vento {
namespace {

/// No rule refers to this table.
constexpr std::uint32_t kSitePrefixTable = 125;
constexpr std::uint32_t kAdvertisedRouteMetric = 1024;
constexpr std::size_t kMaxAdvertisedPrefixes = 128;
constexpr std::size_t kMaxKnownUplinks = 16;
constexpr std::uint8_t kRouteInformationOption = 24;
constexpr Ipv6Address kAllRouters{0xff, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2};
/// The values of RFC 4861. The last is the longest router lifetime.
constexpr int kMaxSolicitationCount = 3;
constexpr Duration kSolicitationInterval = 4s;
constexpr Duration kAdoptedPrefixLifetime = 9000s;
constexpr Duration kRouterProbeInterval = 1s;
constexpr int kMaxUnansweredProbes = 5;

/// A Prefix Information or Route Information option.
struct PrefixOption {
  Ipv6Prefix prefix;
  Duration lifetime;
};

std::vector<PrefixOption> parse_prefix_options(ByteSpan advertisement) {
  std::vector<PrefixOption> options;
  ByteSpan rest = advertisement.subspan(std::min(advertisement.size(), sizeof(nd_router_advert)));
  while (rest.size() >= sizeof(nd_opt_hdr)) {
    const std::size_t size = std::size_t{8} * rest[1];
    if (size == 0 || size > rest.size()) break;
    const ByteSpan option = std::exchange(rest, rest.subspan(size)).first(size);
    const bool is_prefix = option[0] == ND_OPT_PREFIX_INFORMATION && size == sizeof(nd_opt_prefix_info);
    if ((!is_prefix && option[0] != kRouteInformationOption) || option[2] > 128) continue;
    // Both options have the prefix length and the lifetime at the same offsets, and end with the prefix.
    const ByteSpan bytes = option.subspan(is_prefix ? 16 : 8);
    Ipv6Address address{};
    std::copy_n(bytes.begin(), std::min(bytes.size(), address.size()), address.begin());
    options.push_back(
        {make_prefix(address, option[2]), std::chrono::seconds(boost::endian::load_big_u32(&option[4]))});
  }
  return options;
}

bool is_from_default_router(ByteSpan advertisement) {
  return advertisement.size() >= sizeof(nd_router_advert) &&
         boost::endian::load_big_u16(&advertisement[offsetof(nd_router_advert, nd_ra_router_lifetime)]) != 0;
}

}  // namespace

AdvertisementListener::AdvertisementListener(EventLoop& event_loop)
    : socket_(event_loop, ND_ROUTER_ADVERT,
              [this](const Datagram& datagram) { apply_advertisement(read_clock(), datagram); }),
      neighbor_socket_(event_loop, ND_NEIGHBOR_ADVERT,
                       [this](const Datagram& datagram) { record_answer(datagram); }) {}

void AdvertisementListener::adopt_routes(Instant now, const std::vector<IpRoute>& routes) {
  for (IpRoute route : routes) {
    route.flags = 0;
    if (route.table == kSitePrefixTable)
      set_entry(now, site_prefixes_, route.prefix, route, kAdoptedPrefixLifetime);
    if (route.table == kLanRouterTable && route.type == RTN_UNICAST)
      set_entry(now, lan_routers_, route.source, route, kAdoptedPrefixLifetime);
  }
}

void AdvertisementListener::set_interfaces(const SubnetMap& uplinks, InterfaceIndex lan_index,
                                           bool are_uplinks_known) {
  if (std::exchange(lan_index_, lan_index) != lan_index && lan_index != 0) solicitations_[lan_index] = {};
  for (const auto& [index, subnets] : uplinks) {
    Solicitation& solicitation = solicitations_[index];
    if (!uplinks_.contains(index)) solicitation = {};
    const auto known = known_uplinks_.find(index);
    const bool is_known =
        are_uplinks_known || (known != known_uplinks_.end() && std::ranges::includes(known->second, subnets));
    if (!is_known && !solicitation.is_answered && solicitation.awaited_interval_count == 0) {
      solicitation = {.awaited_interval_count = kMaxSolicitationCount,
                      .interval_end = read_clock() + kSolicitationInterval};
    }
  }
  uplinks_ = uplinks;
  std::erase_if(solicitations_,
                [&](const auto& item) { return item.first != lan_index && !uplinks.contains(item.first); });
  socket_.set_open(!solicitations_.empty());
  record_known_uplinks();
}

void AdvertisementListener::record_known_uplinks() {
  for (const auto& [index, subnets] : uplinks_) {
    if (is_awaiting_answer(index)) continue;
    std::set<Ipv6Prefix>& known_subnets = known_uplinks_[index];
    if (known_subnets.size() > kMaxAdvertisedPrefixes) known_subnets.clear();
    known_subnets.insert(subnets.begin(), subnets.end());
  }
  if (known_uplinks_.size() > kMaxKnownUplinks) forget_absent_uplinks();
}

void AdvertisementListener::forget_absent_uplinks() {
  std::erase_if(known_uplinks_, [this](const auto& item) { return !uplinks_.contains(item.first); });
}

bool AdvertisementListener::poll(Instant now) {
  constexpr std::array<std::uint8_t, sizeof(nd_router_solicit)> kSolicitation{ND_ROUTER_SOLICIT};
  for (auto& [index, solicitation] : solicitations_) {
    if (solicitation.awaited_interval_count > 0 && now >= solicitation.interval_end) {
      --solicitation.awaited_interval_count;
      solicitation.interval_end = now + kSolicitationInterval;
      has_changed_ = true;
    }
    if (solicitation.sent_count == kMaxSolicitationCount || now < solicitation.next_time) continue;
    // The send fails while the interface has no link-local address.
    if (socket_.send_message({index, {}, kAllRouters, kSolicitation})) ++solicitation.sent_count;
    solicitation.next_time = now + kSolicitationInterval;
  }
  const auto is_expired = [&](const auto& item) { return item.second.expiry <= now; };
  has_changed_ |= std::erase_if(lan_routers_, is_expired) != 0;
  if (std::erase_if(site_prefixes_, is_expired) != 0) {
    has_changed_ = true;
    // The router of an absent uplink may still advertise the prefix.
    forget_absent_uplinks();
  }
  if (has_changed_) record_known_uplinks();
  neighbor_socket_.set_open(lan_index_ != 0 && !lan_routers_.empty());
  if (now >= next_probe_) {
    next_probe_ = now + kRouterProbeInterval;
    probe_lan_routers();
  }
  return std::exchange(has_changed_, false);
}

void AdvertisementListener::probe_lan_routers() {
  for (auto& [prefix, entry] : lan_routers_) {
    if (entry.route.interface_index != lan_index_) continue;
    std::array<std::uint8_t, sizeof(nd_neighbor_solicit)> probe{ND_NEIGHBOR_SOLICIT};
    std::ranges::copy(entry.route.next_hop, &probe[sizeof(icmp6_hdr)]);
    neighbor_socket_.send_message({lan_index_, {}, entry.route.next_hop, probe});
    if (entry.unanswered_count < kMaxUnansweredProbes)
      has_changed_ |= ++entry.unanswered_count == kMaxUnansweredProbes;
  }
}

void AdvertisementListener::record_answer(const Datagram& datagram) {
  for (auto& [prefix, entry] : lan_routers_) {
    if (entry.route.interface_index != datagram.interface_index || entry.route.next_hop != datagram.source ||
        std::exchange(entry.unanswered_count, 0) < kMaxUnansweredProbes)
      continue;
    has_changed_ = true;
    // Its advertisement undoes the withdrawal of its prefix.
    if (lan_index_ != 0) solicitations_[lan_index_] = {};
  }
}

std::vector<Ipv6Prefix> AdvertisementListener::list_lan_prefixes(const Ipv6Prefix& own_prefix) const {
  std::vector<Ipv6Prefix> prefixes;
  for (const auto& [prefix, entry] : lan_routers_) {
    if (prefix != own_prefix && entry.route.interface_index == lan_index_) prefixes.push_back(prefix);
  }
  return prefixes;
}

std::vector<Ipv6Prefix> AdvertisementListener::list_failed_prefixes(const Ipv6Prefix& own_prefix) const {
  std::vector<Ipv6Prefix> prefixes = list_lan_prefixes(own_prefix);
  std::erase_if(prefixes, [this](const Ipv6Prefix& prefix) {
    return lan_routers_.at(prefix).unanswered_count < kMaxUnansweredProbes;
  });
  return prefixes;
}

void AdvertisementListener::apply_advertisement(Instant now, const Datagram& datagram) {
  // No router forwards a packet with a link-local source.
  if (!kLinkLocalSpace.contains({datagram.source, 128})) return;
  const std::vector<PrefixOption> options = parse_prefix_options(datagram.payload);
  const bool is_mesh_router = std::ranges::count(options, kStableSpace, &PrefixOption::prefix) != 0;
  if (const auto found = solicitations_.find(datagram.interface_index);
      found != solicitations_.end() && !is_mesh_router && is_from_default_router(datagram.payload)) {
    found->second.is_answered = true;
    has_changed_ |= std::exchange(found->second.awaited_interval_count, 0) != 0;
  }
  for (const auto& [prefix, lifetime] : options) {
    if (uplinks_.contains(datagram.interface_index) && kGlobalSpace.contains(prefix) &&
        !is_too_short_to_announce(prefix)) {
      const IpRoute route{.prefix = prefix,
                          .table = kSitePrefixTable,
                          .metric = kAdvertisedRouteMetric,
                          .interface_index = kLoopbackIndex,
                          .type = RTN_UNREACHABLE};
      set_entry(now, site_prefixes_, prefix, route, lifetime);
    }
    if (datagram.interface_index == lan_index_ && is_mesh_router && kStableSpace.contains(prefix) &&
        prefix.length == 64) {
      const IpRoute route{.source = prefix,
                          .table = kLanRouterTable,
                          .metric = kAdvertisedRouteMetric,
                          .interface_index = lan_index_,
                          .next_hop = datagram.source};
      // A third router withdraws the prefix while it gets no answer from the owner.
      const auto known = lan_routers_.find(prefix);
      if (lifetime != Duration::zero() || (known != lan_routers_.end() && known->second.route == route))
        set_entry(now, lan_routers_, prefix, route, lifetime);
    }
  }
}

void AdvertisementListener::set_entry(Instant now, EntryMap& entries, const Ipv6Prefix& prefix,
                                      const IpRoute& route, Duration lifetime) {
  if (lifetime == Duration::zero()) {
    has_changed_ |= entries.erase(prefix) != 0;
  } else if (entries.size() < kMaxAdvertisedPrefixes || entries.contains(prefix)) {
    Entry& entry = entries[prefix];
    entry.expiry = now + lifetime;
    has_changed_ |= std::exchange(entry.route, route) != route;
  }
}

std::set<Ipv6Prefix> AdvertisementListener::list_site_prefixes() const {
  std::set<Ipv6Prefix> prefixes;
  for (const auto& [prefix, entry] : site_prefixes_) prefixes.insert(prefix);
  return prefixes;
}

bool AdvertisementListener::is_awaiting_first_answer(InterfaceIndex index) const {
  return is_awaiting_answer(index) &&
         solicitations_.at(index).awaited_interval_count == kMaxSolicitationCount;
}

bool AdvertisementListener::is_awaiting_answer(InterfaceIndex index) const {
  const auto found = solicitations_.find(index);
  return found != solicitations_.end() && found->second.awaited_interval_count > 0;
}

void AdvertisementListener::append_site_routes(std::vector<IpRoute>& routes) const {
  for (const auto& [prefix, entry] : site_prefixes_) routes.push_back(entry.route);
}

bool AdvertisementListener::append_lan_routes(const Ipv6Prefix& own_prefix,
                                              std::vector<IpRoute>& routes) const {
  const std::vector<Ipv6Prefix> prefixes = list_lan_prefixes(own_prefix);
  for (const Ipv6Prefix& prefix : prefixes) {
    routes.push_back(lan_routers_.at(prefix).route);
    // If that router uses this node as its uplink, it masquerades the packets and sends them back.
    routes.push_back({.source = get_router_address(prefix),
                      .table = kLanRouterTable,
                      .metric = kAdvertisedRouteMetric,
                      .interface_index = kLoopbackIndex,
                      .type = RTN_THROW});
  }
  return !prefixes.empty();
}

}  // namespace vento

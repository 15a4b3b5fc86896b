#include "node/node.hpp"

#include <fmt/core.h>

#include "base/invariant.hpp"
#include "directory/directory.hpp"
#include "group/damping_override.hpp"
#include "group/gateway_routes.hpp"
#include "group/gossip.hpp"
#include "group/kernel_table.hpp"
#include "migration/border_watch.hpp"
#include "migration/detour_detector.hpp"
#include "migration/split_reporter.hpp"
#include "names/name_service.hpp"
#include "node/bootstrap.hpp"
#include "node/status_builder.hpp"
#include "node/trust_service.hpp"
#include "routing/permit_table.hpp"
#include "topology/path_tracer.hpp"
#include "topology/topology_collector.hpp"

namespace vento {
namespace {

/// Bounds the work of one poll. Remaining passes run in the next, which is due at once.
constexpr int kMaxPassesPerPoll = 200;
/// After a poll that is this late, neighbors may have closed their adjacencies.
constexpr Duration kMinStallTime = 6s;
constexpr Duration kStallRecoveryTime = 1s;

}  // namespace

/// Constructs the state machines, connects them to the link layer and polls them, lowest first.
class Node::Components final : public LinkListener {
 public:
  Components(Instant now, NodeConfig config, const Random::Seed& seed)
      : node_id(config.node_id),
        context(now, config.link.group_sizes, config.lease_duration, seed),
        links(config.link, node_id, context.self, context.random, *this),
        stored_hint(config.restart_hint.empty() ? std::nullopt
                                                : decode_message<RestartHint>(config.restart_hint)),
        bootstrap(services, links, committees, mover, stored_hint, std::move(config.inherited_locators),
                  config.inherited_routes),
        kernel_table(context, daemon, links, groups, config.inherited_routes) {
    context.verifies_skipped_polls = config.verifies_skipped_polls;
    held_locators.set_installed(bootstrap.get_inherited_locators());
    daemon.is_restarted = !held_locators.get_installed().empty();
    if (daemon.is_restarted) groups.begin_synchronization();
    if (config.confirms_activation) set_pending_activations({});
    if (config.node_key) {
      directory = std::make_unique<Directory>(context, links, groups, kernel_table, relay, *config.node_key,
                                              config.is_node_key_stored);
      const auto& inherited = bootstrap.get_inherited_locators();
      if (stored_hint && std::ranges::count(inherited, stored_hint->locator, &Locator::address) > 0)
        directory->confirm_key_origin();
      if (stored_hint) directory->restore_state(stored_hint->directory);
      names =
          std::make_unique<NameService>(context, links, groups, kernel_table, relay, directory->get_signer());
      if (stored_hint) names->set_former_name(stored_hint->host_name);
      path_tracer = std::make_unique<PathTracer>(context, links, relay, kernel_table, *names);
      node_reporter = std::make_unique<NodeReporter>(context, links, groups, relay, *names,
                                                     directory->get_signer(), node_id);
      topology_collector = std::make_unique<TopologyCollector>(context, relay, *node_reporter);
    }
    relay.set_handler<SlotReply>([this](const SlotReply& reply, const Path& return_path) {
      if (reply.holder == context.self) {
        mover.handle_reply(reply, return_path);
        lease_keeper.handle_reply(reply);
      } else if (Coordinator* coordinator = committees.find_coordinator(reply.holder)) {
        coordinator->handle_reply(reply, return_path);
      }
    });
    relay.set_handler<MoveOrder>([this](const MoveOrder& order, const Path& return_path) {
      if (order.holder == context.self) {
        mover.handle_order(order, return_path);
      } else if (Coordinator* coordinator = committees.find_coordinator(order.holder)) {
        coordinator->get_mover().handle_order(order, return_path);
      }
    });
  }

  void handle_neighbor_up(NeighborId neighbor) override {
    begin_link_event();
    gossip.add_neighbor(neighbor);
    relay.add_neighbor(neighbor);
    trust.add_neighbor(neighbor);
    if (names) names->add_neighbor(neighbor);
  }

  void handle_neighbor_down(NeighborId neighbor) override {
    begin_link_event();
    context.log_event("neighbor_lost", describe_neighbor(neighbor));
    if (names) names->remove_neighbor(neighbor);
    if (!links.get_neighbor(neighbor).is_suspect) gossip.get_hints().report_failure(neighbor);
    damping_override.record_loss(neighbor);
    split_reporter.record_loss(neighbor, links.get_neighbor(neighbor).node_id);
    gossip.remove_neighbor(neighbor);
    relay.remove_neighbor(neighbor);
    trust.remove_neighbor(neighbor);
  }

  void handle_cost_change(NeighborId neighbor) override {
    begin_link_event();
    gossip.update_link_cost(neighbor);
  }

  void handle_suspicion(NeighborId neighbor) override {
    begin_link_event();
    context.log_event("neighbor_suspected", describe_neighbor(neighbor));
    gossip.get_hints().report_failure(neighbor);
  }

  bool handle_message(NeighborId neighbor, Priority priority, ByteSpan message) override {
    context.now = links.get_current_time();
    has_new_message = true;
    return priority == Priority::kRouting ? gossip.handle_message(neighbor, message)
                                          : relay.handle_message(neighbor, message);
  }

  Bytes produce_message(NeighborId neighbor) override { return gossip.produce_message(neighbor); }

  [[nodiscard]] std::string describe_neighbor(NeighborId neighbor) const {
    const NeighborInfo& info = links.get_neighbor(neighbor);
    const std::string name = names ? names->get_neighbor_name(neighbor) : "";
    return fmt::format("{} on interface {}, node {:016x}{}", format_address(info.address),
                       info.interface_index, info.node_id, name.empty() ? "" : " (" + name + ")");
  }

  void refresh_gateway_filter() {
    groups.get_global_routes().set_gateway_filter([this](const Route& route) {
      return is_gateway_route_accepted(route, gateway_policy) && trust.is_route_allowed(route);
    });
  }

  void begin_link_event() {
    context.now = links.get_current_time();
    context.request_pass();
  }

  void set_pending_activations(const std::set<Ipv6Address>& addresses) {
    std::vector<Ipv6Address> active;
    for (const Locator& locator : held_locators.get_installed()) {
      if (!addresses.contains(locator.address)) active.push_back(locator.address);
    }
    groups.set_active_locators(std::move(active));
  }

  void run_pass() {
    groups.poll();
    gossip.poll();
    damping_override.poll();
    daemon.is_activation_pending = groups.is_activation_pending();
    if (directory) {
      directory->observe_groups();
      if (std::exchange(reboot_notice, directory->get_reboot_notice()) != directory->get_reboot_notice()) {
        originate_gateway_routes(groups.get_global_routes(), announcements, reboot_notice);
        context.request_pass();
      }
    }
    relay.poll();
    if (names) names->poll();
    if (topology_collector) topology_collector->poll();
    services.waves.poll(directory ? directory->get_drain_extension_end() : Instant{});
    survey_responder.poll();
    committees.poll();
    bootstrap.poll();
    detour_detector.poll();
    split_reporter.poll();
    border_watch.poll();
    if (repair_timer.poll()) bootstrap.found_network();
    mover.poll({1});
    lease_keeper.poll({1});
    // Retirement must see every membership that the bindings imply, so it runs only on a settled state.
    if (context.get_next_pass() > context.now) retirement.poll();
  }

  [[nodiscard]] RestartHint make_restart_hint(const Locator& locator) const {
    return {locator.address,
            locator.group_ids.front(),
            names ? names->get_host_name() : "",
            list_stored_identities(groups, context.now, stored_hint),
            0,
            directory ? directory->get_stored_state() : StoredDirectoryState{}};
  }

  void collect_state(Output& output) {
    gossip.update_summary(bootstrap.get_boot_state());
    kernel_table.collect_changes(output.replaced_routes, output.removed_routes);
    if (names) names->poll_searches();
    auto identities = list_identity_groups(groups);
    output.identities_changed = identities != identity_groups;
    identity_groups = std::move(identities);

    const std::vector<Locator>& locators = held_locators.get_installed();
    std::vector<Locator> current;
    for (const GroupAddress& address : groups.get_own_addresses()) {
      assert_invariant(context.now < address.deadline, "every lease above a locator is running");
      current.push_back(
          {address.prefix.to_ipv6().address, address.group_ids, address.deadline, current.empty()});
    }
    if (current.empty()) {
      current = bootstrap.get_inherited_locators();
    } else if (const RestartHint hint = make_restart_hint(current.front()); hint != stored_hint) {
      stored_hint = hint;
      output.restart_hint = encode_message(hint);
    }
    for (Locator inherited : bootstrap.get_inherited_locators()) {
      inherited.preferred = false;
      if (std::ranges::find(current, inherited.address, &Locator::address) == current.end())
        current.push_back(inherited);
    }
    if (!locators.empty()) last_preferred_locator = locators.front();
    if (last_preferred_locator && !current.empty() &&
        last_preferred_locator->address != current.front().address)
      context.log_event("renumbered",
                        describe_renumbering(*last_preferred_locator, current.front(), holder.state, groups));
    if (current == locators) return;
    output.locators = current;
    held_locators.set_installed(std::move(current));
  }

  NodeId node_id;
  Context context;
  LinkLayer links;
  DaemonState daemon{.node_id = node_id};
  GroupSet groups{context, links};
  Gossip gossip{context, daemon, links, groups};
  DampingOverride damping_override{context, links, groups};
  Relay relay{context, links, groups};
  GatewayPolicy gateway_policy;
  TrustService trust{context, links, relay, groups.get_global_routes(), [this] { refresh_gateway_filter(); }};
  HeldLocators held_locators{context, groups};
  Services services{context, daemon, groups, gossip.get_waves(), relay, held_locators};
  SurveyResponder survey_responder{services};
  CommitteeSet committees{services};
  Holder holder{context.self, 0, groups.get_own_state()};
  Mover mover{services, holder};
  LeaseKeeper lease_keeper{services, holder};
  RepairTimer repair_timer{services, holder, mover};
  DetourDetector detour_detector{services};
  SplitReporter split_reporter{services, daemon};
  BorderWatch border_watch{services, links, mover, committees};
  Retirement retirement{services, [this](GroupId group) { return committees.is_committee_member(group); }};
  std::optional<RestartHint> stored_hint;
  Bootstrap bootstrap;
  KernelTable kernel_table;
  /// Stays set after that locator has expired.
  std::optional<Locator> last_preferred_locator;
  std::unique_ptr<Directory> directory;
  GatewayAnnouncements announcements;
  std::optional<RebootNotice> reboot_notice;
  std::unique_ptr<NameService> names;
  std::unique_ptr<PathTracer> path_tracer;
  std::unique_ptr<NodeReporter> node_reporter;
  std::unique_ptr<TopologyCollector> topology_collector;
  std::vector<IdentityGroups> identity_groups;
  Instant expected_poll_time = kNever;
  /// A message has arrived since the last poll.
  bool has_new_message = false;
};

Node::Node(Instant now, NodeConfig config, const Random::Seed& seed)
    : components_(std::make_unique<Components>(now, std::move(config), seed)) {}

Node::~Node() = default;

LinkLayer& Node::get_link_layer() { return components_->links; }

Directory& Node::get_directory() { return *components_->directory; }

TrustService& Node::get_trust_service() { return components_->trust; }

NameService& Node::get_name_service() { return *components_->names; }

PathTracer& Node::get_path_tracer() { return *components_->path_tracer; }

TopologyCollector& Node::get_topology_collector() { return *components_->topology_collector; }
HostReport& Node::get_host_report() { return components_->node_reporter->get_host_report(); }

Output Node::poll(Instant now) {
  Context& context = components_->context;
  context.now = now;
  // The messages of the passes would otherwise be due since the latest packet, and make a hub count as late.
  components_->links.report_delay(now, {});
  if (now - kLatePollDelay > components_->expected_poll_time) context.late_poll_time = now;
  if (now - kMinStallTime > components_->expected_poll_time) {
    components_->daemon.stall_recovery_end = now + kStallRecoveryTime;
    if (components_->directory) components_->directory->handle_stall();
    if (components_->names) components_->names->handle_stall();
    context.request_pass();
  }
  components_->has_new_message = false;
  components_->held_locators.complete_removals();
  if (now >= components_->trust.get_next_deadline()) components_->trust.poll();
  Output output;
  int pass_count = 0;
  for (; pass_count < kMaxPassesPerPoll && context.begin_pass(); ++pass_count) components_->run_pass();
  // The locators must reflect every binding that a queued message declares dropped.
  if (pass_count == kMaxPassesPerPoll) components_->groups.poll();
  if (pass_count > 0) components_->collect_state(output);
  if (components_->directory) output.directory = components_->directory->poll();
  components_->links.poll(now, output.packets);
  output.events = context.take_events();
  components_->expected_poll_time = get_next_deadline();

  return output;
}

bool Node::try_poll_links(Instant now, std::vector<Packet>& packets) {
  Components& parts = *components_;
  if (parts.has_new_message || now >= parts.context.get_next_pass() ||
      now >= parts.trust.get_next_deadline() || now - kMinStallTime > parts.expected_poll_time ||
      (parts.directory && now >= parts.directory->get_next_deadline()))
    return false;
  parts.context.now = now;
  parts.links.poll(now, packets);
  parts.expected_poll_time = get_next_deadline();
  return true;
}

Instant Node::get_next_deadline() const {
  const Components& parts = *components_;
  return std::min({parts.context.get_next_pass(), parts.links.get_next_deadline(),
                   parts.trust.get_next_deadline(),
                   parts.directory ? parts.directory->get_next_deadline() : kNever});
}

void Node::set_pending_activations(const std::set<Ipv6Address>& addresses) {
  components_->set_pending_activations(addresses);
}

void Node::set_pending_removals(const std::set<Ipv6Address>& addresses) {
  components_->held_locators.set_pending_removals(addresses);
}

void Node::set_announcements(const GatewayAnnouncements& announcements) {
  components_->announcements = announcements;
  originate_gateway_routes(components_->groups.get_global_routes(), announcements,
                           components_->reboot_notice);
  components_->links.set_gateway(announcements.offers_ipv6 || announcements.offers_ipv4 ||
                                 !announcements.prefixes.empty());
}

GatewayView Node::find_gateways(bool is_ipv4) const {
  return find_default_gateways(components_->groups.get_global_routes(), is_ipv4);
}

std::uint64_t Node::get_gateway_version() const {
  return components_->groups.get_global_routes().get_version();
}

void Node::set_gateway_policy(GatewayPolicy policy) {
  components_->gateway_policy = std::move(policy);
  components_->refresh_gateway_filter();
}

void Node::begin_shutdown() {
  components_->daemon.is_shutting_down = true;
  components_->context.request_pass();
}

bool Node::is_shutdown_complete() const { return components_->committees.has_handed_over(); }

NodeStatus Node::get_status() const {
  const Components& parts = *components_;
  NodeStatus status{parts.node_id, parts.context.self, parts.held_locators.get_installed(),
                    describe_join_delay(parts.mover, parts.groups),
                    describe_identities(parts.groups, parts.retirement, parts.links)};
  describe_move(parts.mover, parts.holder.id, 0, parts.holder.state, status.migrations);
  describe_committees(parts.committees, parts.groups, status);
  return status;
}

std::vector<PermittedHop> Node::list_permitted_hops() const {
  std::vector<PermittedHop> hops = components_->groups.get_permits().list_hops();
  // A stall may have outlasted the permits, and the daemon has yet to notice that its adjacencies have ended.
  if (const Instant stall_end = components_->daemon.stall_recovery_end;
      stall_end > components_->context.start_time && components_->context.now < stall_end + kRepairHoldTime) {
    for (PermittedHop& hop : hops) hop.next_hop = 0;
  }
  return hops;
}

Incarnation Node::get_incarnation() const { return components_->context.self; }

std::vector<RouteStatus> Node::get_routes() const {
  std::vector<RouteStatus> routes;
  for (const KernelTable::Entry& entry : components_->kernel_table.compute_routes())
    routes.push_back({entry.route, entry.cost,
                      find_prefix_origin(components_->groups.get_global_routes(), entry.route.prefix)});
  return routes;
}

}  // namespace vento

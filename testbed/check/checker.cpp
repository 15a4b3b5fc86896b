// Applies each entry to the mesh state, and notifies the checks that depend on it.
#include "check/checker.hpp"

#include "check/cpu_metrics.hpp"
#include "check/detour_check.hpp"
#include "check/failover_metrics.hpp"
#include "check/internet_metrics.hpp"
#include "check/interruption_check.hpp"
#include "check/loop_metrics.hpp"
#include "check/migration_metrics.hpp"
#include "check/outage_check.hpp"
#include "check/overhead_metrics.hpp"
#include "check/phase_metrics.hpp"
#include "check/restart_check.hpp"
#include "check/route_metrics.hpp"
#include "check/runner_metrics.hpp"
#include "check/traffic_check.hpp"
#include "check/uniqueness_check.hpp"

namespace vento {
namespace {

ObservedState get_next_state(ObservedState state, OperationKind kind) {
  using enum ObservedState;
  switch (kind) {
    case OperationKind::kStart:
      return state == kPaused ? state : kRunning;
    case OperationKind::kStop:
    case OperationKind::kKill:
      return state == kPoweredOff ? state : kStopped;
    case OperationKind::kPause:
      return state == kRunning ? kPaused : state;
    case OperationKind::kResume:
      return state == kPaused ? kRunning : state;
    case OperationKind::kPowerOff:
      return kPoweredOff;
    default:
      return state;
  }
}

bool is_valid_after_end(const EntryBody& body) {
  return std::holds_alternative<IdleControlEntry>(body) || std::holds_alternative<ResourcesEntry>(body) ||
         std::holds_alternative<MetricEntry>(body) || std::holds_alternative<CounterEntry>(body);
}

}  // namespace

class Checker::Components {
 public:
  explicit Components(const Scenario& scenario) : mesh_(scenario), verdicts_(scenario) {
    for (NodeIndex node = 0; node < mesh_.get_node_count(); ++node) {
      convergence_.update_node(node);
      restarts_.update_node(node);
    }
    mesh_.take_relabeled_nodes();
  }

  void add_entry(const RecordEntry& entry) {
    if (const auto* address = std::get_if<AddressEntry>(&entry.body); has_ended_ && address != nullptr)
      uniqueness_.add_late_change(entry.time - address->delay);
    if (has_ended_ && !is_valid_after_end(entry.body)) return;
    if (!has_ended_ && entry.time > clock_.now) advance_clock(entry.time);
    std::visit([this](const auto& body) { this->apply_entry(body); }, entry.body);
  }

  Progress get_progress() {
    Progress progress = convergence_.get_progress();
    progress.identity_count = membership_.get_identity_count();
    progress.violation_count = verdicts_.get_violation_count();
    return progress;
  }

  std::string describe_unsettled_state() { return convergence_.describe_unsettled_state(); }
  [[nodiscard]] Verdicts& get_verdicts() { return verdicts_; }
  [[nodiscard]] const MeshState& get_mesh() const { return mesh_; }

  Report finish_run() {
    const Duration end_time = clock_.now;
    // The final state counts as lasting, so that a deadline at `end_time` is checked.
    advance_clock(end_time + 1us);
    if (!clock_.is_after_time_zero) convergence_.record_cold_start();
    // The verdicts come first in the report, but are complete only after the checks have finished.
    Report report{{"passed", nullptr},
                  {"promises", nullptr},
                  {"end_conditions", nullptr},
                  {"runner", runner_},
                  {"daemon", daemon_},
                  {"uncertainty_s", to_seconds(clock_.tolerance / 2)},
                  {"unapplied_link_attributes", unapplied_link_attributes_},
                  {"time_zero_s", clock_.is_after_time_zero ? Report(to_seconds(time_zero_)) : Report()},
                  {"last_event_s", to_seconds(clock_.last_change)},
                  {"end_s", to_seconds(end_time)}};
    uniqueness_.finish_run();
    convergence_.finish_run(report);
    migrations_.finish_run(report);
    restarts_.finish_run(report);
    splits_.finish_run(report);
    interruptions_.finish_run(report);
    write_route_metrics(mesh_, report);
    write_airtime_metrics(mesh_, report);
    phases_.finish_run(report);
    cpu_.finish_run(report);
    internet_.finish_run(report);
    overhead_.finish_run(report);
    traffic_.finish_run(report);
    stable_traffic_.finish_run(report);
    outages_.finish_run(report);
    failovers_.finish_run(report);
    loops_.finish_run(report);
    verdicts_.write_report(report);
    runner_metrics_.finish_run(mesh_, report);
    return report;
  }

 private:
  void finish_step() {
    loops_.finish_step();
    if (!has_step_changes_) return;
    has_step_changes_ = false;
    splits_.finish_step();
    outages_.finish_step();
    interruptions_.finish_step();
    convergence_.finish_step();
  }

  /// The state is constant between two entries, so it is also the state at each deadline that has passed.
  void advance_clock(Duration time) {
    finish_step();
    clock_.now = time;
    uniqueness_.check_deadlines();
    splits_.check_deadlines();
    detours_.check_deadlines();
    interruptions_.check_deadlines();
    convergence_.check_deadlines();
    restarts_.check_deadlines();
    traffic_.check_deadlines();
    stable_traffic_.check_deadlines();
  }

  void record_migration_activity() {
    traffic_.record_migration_activity();
    stable_traffic_.record_migration_activity();
  }

  void inspect_flow_paths() {
    traffic_.inspect_paths();
    stable_traffic_.inspect_paths();
  }

  void propagate_component_changes() {
    has_step_changes_ = true;
    for (const NodeIndex node : mesh_.take_relabeled_nodes()) {
      reachability_.invalidate_node(node);
      convergence_.update_node(node);
      if (mesh_.get_component(node) == kNoPart) invalidate_neighbors(node);
    }
  }

  void propagate_node_change(NodeIndex node) {
    membership_.invalidate_node(node);
    convergence_.update_node(node);
    migrations_.update_node(node);
    restarts_.update_node(node);
    failovers_.update_node(node);
    phases_.update_node(node);
    loops_.invalidate_node(node);
    propagate_component_changes();
  }

  void invalidate_neighbors(NodeIndex node) {
    for (const auto& edge : mesh_.get_graph().get_edges(node)) reachability_.invalidate_node(edge.peer);
  }

  void record_node_fault(NodeIndex node) {
    outages_.record_node_fault(node);
    mesh_.record_fault(node, clock_.now);
    for (const auto& [peer, link] : mesh_.get_graph().get_edges(node)) {
      if (mesh_.get_graph().is_two_way(link)) mesh_.record_fault(peer, clock_.now);
    }
  }

  void apply_node_operation(OperationKind kind, NodeIndex node) {
    const ObservedState state = get_next_state(mesh_.get_daemon_state(node), kind);
    if (state == mesh_.get_daemon_state(node)) return;
    clock_.last_change = clock_.now;
    phases_.record_operation(kind);
    if (restarts_.has_run(node)) record_node_fault(node);
    detours_.record_node_operation(node);
    mesh_.set_daemon_state(node, state, clock_.now);
    if (kind == OperationKind::kStart) restarts_.record_start(node);
    if (kind != OperationKind::kPause && kind != OperationKind::kResume) membership_.set_identities(node, {});
    reachability_.invalidate_node(node);
    invalidate_neighbors(node);
    uniqueness_.update_node(node);
    propagate_node_change(node);
  }

  void apply_link_operation(const Operation& operation, DirectedLink link) {
    if (!mesh_.apply_link_operation(operation, link)) return;
    clock_.last_change = clock_.now;
    phases_.record_operation(operation.kind);
    if (operation.kind == OperationKind::kLinkUp) {
      runner_metrics_.record_link_up(clock_.now);
      convergence_.record_link_up();
    } else {
      outages_.record_link_fault(link.link, operation.kind);
    }
    membership_.update_link(link.link);
    const ScenarioLink& ends = mesh_.get_scenario().links[link.link];
    for (const NodeIndex node : {ends.source, ends.target}) {
      if (operation.kind != OperationKind::kLinkUp) mesh_.record_fault(node, clock_.now);
      reachability_.invalidate_node(node);
    }
    propagate_component_changes();
  }

  void apply_entry(const Operation& operation) {
    apply_entry(TimeZeroEntry{});
    cpu_.record_operation();
    inspect_flow_paths();
    outages_.record_link_loads();
    for (const NodeIndex node : operation.nodes) apply_node_operation(operation.kind, node);
    for (const DirectedLink link : operation.links) apply_link_operation(operation, link);
    mesh_.propagate_fault_times();
    inspect_flow_paths();
    outages_.finish_operation();
    failovers_.finish_operation();
  }

  [[nodiscard]] LinkIndex resolve_link(const RouteEntry& entry) const {
    if (!entry.present || entry.index == 0) return kNoLink;
    const auto link = interface_links_.find(get_interface_key(entry.node, entry.index));
    if (link == interface_links_.end()) {
      throw InputError(fmt::format("route {} of node {}: no `interface` entry has the index {}",
                                   format_prefix(entry.prefix), mesh_.get_id(entry.node), entry.index));
    }
    return link->second;
  }

  void apply_entry(const RouteEntry& entry) {
    if (!kLocatorSpace.contains(entry.prefix) || is_powered_off(entry.node)) return;
    const auto prefix = PrefixKey::from_ipv6(entry.prefix);
    if (!prefix) {
      throw InputError(fmt::format("route {} of node {}: the prefix length is not a level boundary",
                                   format_prefix(entry.prefix), mesh_.get_id(entry.node)));
    }
    const LinkIndex link = resolve_link(entry);
    interruptions_.prepare_route_change(entry.node, *prefix, link);
    KernelModel& kernel = mesh_.get_kernel(entry.node);
    if (!entry.present) kernel.remove_route(*prefix);
    reachability_.invalidate_prefix(entry.node, *prefix);
    if (entry.present) kernel.replace_route(*prefix, link);
    if (link != kNoLink) phases_.add_route(entry.node, *prefix);
    loops_.invalidate_node(entry.node);
    loops_.add_sample(entry.node, *prefix);
    has_step_changes_ = true;
  }

  void apply_entry(const AddressEntry& entry) {
    const auto address = PrefixKey::from_address(entry.address);
    if (!address || is_powered_off(entry.node)) return;
    KernelModel& kernel = mesh_.get_kernel(entry.node);
    if (entry.present != kernel.is_inside(*address)) record_migration_activity();
    if (!entry.present) {
      interruptions_.prepare_locator_removal(entry.node, *address);
      kernel.remove_locator(*address);
      detours_.record_locator_removal(entry.node);
    }
    reachability_.invalidate_prefix(entry.node, *address);
    if (entry.present) kernel.set_locator(*address, entry.preferred);
    if (entry.present && entry.preferred) detours_.record_preferred_locator(entry.node);
    mesh_.update_membership(entry.node);
    restarts_.update_locator(entry.node, *address);
    uniqueness_.update_address(entry, *address);
    propagate_node_change(entry.node);
  }

  void apply_entry(const GroupsEntry& entry) {
    const auto address = PrefixKey::from_address(entry.address);
    if (!address) return;
    mesh_.get_kernel(entry.node).set_group_ids(*address, entry.group_ids);
    // The node has left the groups of a locator that it could not remove. The locator must still be unique.
    if (entry.group_ids == GroupIds{}) {
      propagate_node_change(entry.node);
      return;
    }
    mesh_.finish_restart(entry.node);
    uniqueness_.update_groups(entry, *address);
    if (!mesh_.get_kernel(entry.node).is_inside(*address)) return;
    restarts_.update_locator(entry.node, *address);
    propagate_node_change(entry.node);
  }

  void apply_entry(const IdentitiesEntry& entry) {
    // A daemon may still log while it shuts down.
    if (mesh_.get_daemon_state(entry.node) < ObservedState::kPaused) {
      detours_.add_final_identities(entry);
      return;
    }
    if (!membership_.set_identities(entry.node, entry.identities)) return;
    detours_.add_identities(entry);
    record_migration_activity();
    has_step_changes_ = true;
  }

  void apply_entry(const RunEntry& entry) {
    runner_ = entry.runner;
    daemon_ = entry.daemon;
    clock_.max_clock_offset = std::max(clock_.max_clock_offset, 2 * entry.clock_uncertainty);
    clock_.tolerance = std::max({clock_.tolerance, 2 * entry.uncertainty, clock_.max_clock_offset});
    clock_.identity_uncertainty = std::max(clock_.identity_uncertainty, entry.identity_uncertainty);
    unapplied_link_attributes_.insert(entry.unapplied_link_attributes.begin(),
                                      entry.unapplied_link_attributes.end());
    if (entry.daemon == "yggdrasil") mesh_.use_probes_only();
    if (entry.daemon == "babeld") convergence_.allow_nonatomic_replacement();
  }

  void apply_entry(const TimeZeroEntry& /*entry*/) {
    if (clock_.is_after_time_zero) return;
    finish_step();
    convergence_.record_cold_start();
    clock_.is_after_time_zero = true;
    time_zero_ = clock_.now;
    overhead_.record_time_zero();
  }

  void apply_entry(const EventEntry& entry) {
    if (entry.kind == "move_step") record_migration_activity();
    migrations_.add_event(entry);
    detours_.add_event(entry);
  }

  void apply_entry(const ProbeEntry& entry) {
    convergence_.add_probe(entry);
    has_step_changes_ = true;
  }

  void apply_entry(const InterfaceEntry& entry) {
    interface_links_[get_interface_key(entry.node, entry.index)] = entry.link;
  }
  void apply_entry(const FlowEntry& entry) {
    (entry.is_stable ? stable_traffic_ : traffic_).add_packets(entry);
    outages_.add_packets(entry);
    failovers_.add_packets(entry);
    const ScenarioFlow& ends = mesh_.get_scenario().flows[entry.flow];
    const auto locator = mesh_.get_kernel(ends.target).get_preferred_locator();
    if (entry.lost_count > 0 && locator) loops_.add_sample(ends.source, *locator);
  }
  void apply_entry(const InternetFlowEntry& entry) { internet_.add_packets(entry); }
  void apply_entry(const CpuEntry& entry) { cpu_.add_sample(entry); }
  void apply_entry(const MoverProbeEntry& entry) { traffic_.add_mover_probe(entry); }
  void apply_entry(const ControlEntry& entry) { overhead_.add_control(entry); }
  void apply_entry(const IdleControlEntry& entry) { overhead_.add_idle_control(entry); }
  void apply_entry(const ResourcesEntry& entry) { overhead_.add_resources(entry); }
  void apply_entry(const MetricEntry& entry) { runner_metrics_.add_metric(entry); }
  void apply_entry(const CounterEntry& entry) { runner_metrics_.add_counter(entry); }
  void apply_entry(const StableProbeEntry& entry) { runner_metrics_.add_stable_probe(clock_.now, entry); }
  void apply_entry(const HostEntry& /*entry*/) {}
  void apply_entry(const TunnelEntry& /*entry*/) {}
  void apply_entry(const QueryEntry& /*entry*/) {}
  void apply_entry(const EndEntry& /*entry*/) { has_ended_ = true; }

  [[nodiscard]] bool is_powered_off(NodeIndex node) const {
    return mesh_.get_daemon_state(node) == ObservedState::kPoweredOff;
  }
  static std::uint64_t get_interface_key(NodeIndex node, InterfaceIndex index) {
    return std::uint64_t{node} << 32 | index;
  }

  MeshState mesh_;
  RunClock clock_;
  Verdicts verdicts_;
  CheckContext context_{mesh_, clock_, verdicts_};
  Reachability reachability_{mesh_};
  GroupMembership membership_{mesh_, clock_};

  RestartCheck restarts_{context_};
  UniquenessCheck uniqueness_{context_, std::bind_front(&RestartCheck::attribute_conflict, &restarts_)};
  ConvergenceCheck convergence_{context_, reachability_};
  DetourCheck detours_{context_, membership_};
  SplitCheck splits_{context_, membership_, detours_};
  InterruptionCheck interruptions_{context_, reachability_, splits_};
  TrafficCheck traffic_{context_, convergence_, splits_, AddressKind::kLocator};
  TrafficCheck stable_traffic_{context_, convergence_, splits_, AddressKind::kStable};
  OutageCheck outages_{context_, splits_};
  FailoverMetrics failovers_{context_};
  LoopMetrics loops_{context_, reachability_};
  MigrationMetrics migrations_{context_};
  PhaseMetrics phases_{context_};
  CpuMetrics cpu_{context_};
  InternetMetrics internet_{context_};
  OverheadMetrics overhead_{context_, convergence_};

  std::unordered_map<std::uint64_t, LinkIndex> interface_links_;
  std::string runner_;
  std::string daemon_ = "vento";
  std::set<std::string> unapplied_link_attributes_;
  RunnerMetrics runner_metrics_;
  Duration time_zero_{};
  bool has_step_changes_ = true;
  bool has_ended_ = false;
};

Checker::Checker(const Scenario& scenario) : components_(std::make_unique<Components>(scenario)) {}
Checker::~Checker() = default;

void Checker::set_violation_handler(const ViolationHandler& handler) {
  components_->get_verdicts().set_violation_handler(handler);
}

void Checker::add_entry(const RecordEntry& entry) { components_->add_entry(entry); }
Progress Checker::get_progress() { return components_->get_progress(); }
std::string Checker::describe_unsettled_state() { return components_->describe_unsettled_state(); }
Report Checker::finish_run() { return components_->finish_run(); }

Report Checker::get_verdicts() const {
  Report report;
  components_->get_verdicts().write_report(report);
  return report;
}

Report Checker::get_route_metrics() const {
  Report report;
  write_route_metrics(components_->get_mesh(), report);
  return report;
}

Walk Checker::walk_routes(NodeIndex source, const Ipv6Address& destination) const {
  const auto address = PrefixKey::from_address(destination);
  return address ? components_->get_mesh().walk_routes(source, *address)
                 : Walk{WalkOutcome::kNoRoute, source};
}

std::vector<Ipv6Address> Checker::get_locators(NodeIndex node) const {
  std::vector<Ipv6Address> addresses;
  for (const auto& locator : components_->get_mesh().get_kernel(node).get_locators()) {
    addresses.push_back(locator.address.to_ipv6().address);
  }
  return addresses;
}

}  // namespace vento

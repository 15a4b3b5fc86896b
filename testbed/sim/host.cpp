#include "sim/host.hpp"

#include <fmt/format.h>

#include <bit>
#include <cmath>
#include <utility>

#include "generate/sampling.hpp"
#include "scenario/json_field.hpp"
#include "sim/host_costs.hpp"
#include "sim/model_authority.hpp"

namespace vento::sim {
namespace {

/// Simulated time passes between two polls even if the core asks to be polled at once.
constexpr Duration kMinPollInterval = 10us;
/// Long enough for a suspicion on a link with a short round trip, and too short for a failure.
constexpr Duration kBlockedInputTime = 500ms;
constexpr Duration kMinFalseSuspicionGap = 2s;
/// The interval between two reports of the stations' rates doubles from each change of an interface on.
constexpr Duration kMinStationReportInterval = 20ms;
constexpr Duration kMaxStationReportInterval = 5s;
/// Up to this size, the nodes without a CPU limit run with NodeConfig::verifies_skipped_polls.
constexpr std::size_t kMaxVerifiedNodeCount = 100;

}  // namespace

Host::Host(NodeIndex index, const RunInput& input, Scheduler& scheduler, const Recorder& recorder,
           ModelNetwork& network)
    : index_(index),
      scenario_id_(input.scenario.nodes[index].id),
      is_gateway_(input.scenario.nodes[index].is_gateway),
      runs_sessions_(std::ranges::any_of(input.scenario.nodes, &ScenarioNode::is_gateway)),
      verifies_skipped_polls_(input.scenario.nodes.size() <= kMaxVerifiedNodeCount &&
                              input.scenario.nodes[index].cpu_mips == 0),
      settings_(input.settings),
      scheduler_(scheduler),
      recorder_(recorder),
      network_(network),
      random_(derive_random(settings_.seed, RandomStream::kHost, scenario_id_)),
      clock_(random_),
      cpu_(index, settings_.has_unlimited_cold_start ? 0 : input.scenario.nodes[index].cpu_mips, scheduler,
           recorder, [this] { poll_node(); }),
      kernel_(index, recorder),
      expiry_delay_(random_.draw_below(settings_.max_expiry_delay.count() + 1)),
      sessions_(input.scenario.nodes[index].is_gateway),
      daemon_interface_count_(network.count_daemon_interfaces(index)) {
  network.set_listener(index, *this);
  if (settings_.false_suspicion_interval > Duration{}) schedule_false_suspicion();
}

template <typename Call>
void Host::call_core(const Call& call) {
  const CoreCallScope scope(scenario_id_, scheduler_.get_time());
  const Instructions start_count = read_work_counter();
  try {
    call();
  } catch (const std::exception& error) {
    throw_failure("core_exception", fmt::format("the protocol core threw an exception: {}", error.what()));
  }
  cpu_.add_work(Activity::kCompute, read_work_counter() - start_count);
}

template <typename Call>
void Host::deliver_input(Call call, InputQueue queue) {
  if (cpu_.is_limited()) {
    cpu_.queue_input(queue, [this, call = std::move(call)] { call_core(call); });
  } else {
    call_core(call);
    schedule_poll();
  }
}

template <typename Call>
void Host::deliver_packet(InputQueue queue, std::size_t byte_count, Call call) {
  if (cpu_.is_full(queue)) {
    recorder_.record_entry(CounterEntry{"socket_drop_count", 1});
    return;
  }
  deliver_input(
      [this, byte_count, call = std::move(call)] {
        cpu_.add_work(Activity::kCompute, kReceiveCost + kCostPerByte * byte_count);
        call();
      },
      queue);
}

void Host::schedule_poll() {
  if (input_timer_.get_deadline() == Duration::max()) {
    input_timer_.set_deadline(scheduler_.get_time() + random_.add_jitter(kPollLatency));
  }
}

void Host::run_command(const std::function<void(Node&)>& command) {
  call_core([&] { command(*node_); });
  schedule_poll();
}

void Host::throw_failure(std::string_view failure_class, std::string_view problem) const {
  throw RunFailure(failure_class, fmt::format("node {} at t={:.6f} s: {}", scenario_id_,
                                              to_seconds(scheduler_.get_time()), problem));
}

void Host::apply_operation(OperationKind kind, const ModelDisk& clone_source) {
  if (state_ == ProcessState::kStopping) {
    operations_after_exit_.emplace_back(kind, clone_source);
    if (kind == OperationKind::kKill || kind == OperationKind::kPowerOff) exit_daemon();
    return;
  }
  switch (kind) {
    case OperationKind::kStart:
      start_daemon();
      break;
    case OperationKind::kStop:
      stop_daemon();
      break;
    case OperationKind::kKill:
      exit_daemon();
      break;
    case OperationKind::kPowerOff:
      exit_daemon();
      has_power_ = false;
      kernel_.clear_state();
      tunnel_.clear_state();
      sessions_.clear_route();
      activation_queue_ = {};
      clock_ = ModelClock(random_);
      break;
    case OperationKind::kPause:
      if (is_running()) state_ = ProcessState::kPaused;
      cpu_.set_paused(state_ == ProcessState::kPaused);
      break;
    case OperationKind::kResume:
      resume_daemon();
      break;
    case OperationKind::kWipeState:
      disk_ = {};
      break;
    case OperationKind::kSnapshotState:
      disk_snapshot_ = disk_;
      break;
    case OperationKind::kRestoreState:
      disk_ = disk_snapshot_;
      break;
    case OperationKind::kCorruptState:
      corrupt_disk(disk_, random_);
      break;
    case OperationKind::kCloneState:
      disk_ = clone_source;
      disk_.cloned_node_id = disk_.node_id;
      break;
    default:
      throw std::logic_error(fmt::format("{} is not a node operation", get_operation_name(kind)));
  }
}

void Host::start_daemon() {
  if (state_ != ProcessState::kExited) return;
  has_power_ = true;
  NodeConfig config;
  config.is_node_key_stored = disk_.node_id.has_value();
  if (!disk_.node_id) disk_.node_id = random_.draw_id();
  kernel_.clear_group_ids();
  // The model discards the locators that the previous daemon left tentative.
  activation_queue_.set_locators(scheduler_.get_time(), kernel_.get_locators(), {}, random_);
  config.link.mesh_keys = {MeshKey{1}};
  config.link.group_sizes = settings_.group_sizes;
  config.link.idle_interval_scale = settings_.idle_interval_scale;
  config.link.max_stall_time = get_max_stall_time(settings_.lease_duration);
  config.lease_duration = settings_.lease_duration;
  config.node_id = *disk_.node_id;
  config.verifies_skipped_polls = verifies_skipped_polls_;
  const auto node_key = std::bit_cast<NodeKey>(std::array<NodeId, 4>{config.node_id});
  config.node_key = node_key;
  TrustConfig trust_config;
  if (settings_.has_certificates) {
    config.link.mesh_keys.clear();
    trust_config = make_trust_config(node_key, is_gateway_);
  }
  config.restart_hint = disk_.restart_hint;
  config.inherited_locators = kernel_.get_locators();
  config.confirms_activation = settings_.max_activation_delay > Duration{};
  config.inherited_routes = kernel_.get_routes();
  for (KernelRoute& route : config.inherited_routes) {
    if (route.interface_index != 0)
      route.interface_index = network_.get_port(index_, route.interface_index).daemon_index;
  }
  const auto seed = std::bit_cast<Random::Seed>(
      std::array{random_.draw_id(), random_.draw_id(), random_.draw_id(), random_.draw_id()});
  cpu_.add_work(Activity::kCompute, kStartCost);
  link_socket_time_ = cpu_.get_idle_time();
  const Instant start_time = clock_.to_local(link_socket_time_);
  cpu_.add_work(Activity::kCompute, kFirewallSetupCost);
  call_core([&] {
    node_ = std::make_unique<Node>(start_time, std::move(config), seed);
    node_->get_link_layer().report_delay(start_time, start_time - get_local_time());
    if (settings_.has_certificates) {
      for (const Statement& statement : disk_.statements)
        node_->get_trust_service().get_store().restore_statement(statement);
      node_->get_trust_service().set_config(start_time, trust_config);
    }
    tunnel_.attach_directory(node_->get_directory());
    if (runs_sessions_) sessions_.attach_node(start_time, *node_, node_key, seed);
  });
  schedule_poll();
  state_ = ProcessState::kRunning;
  for (InterfaceIndex index = 1; index <= network_.get_interface_count(index_); ++index) {
    const Port& port = network_.get_port(index_, index);
    if (port.interface.has_carrier() && port.daemon_index == index) update_interface(index);
  }
}

void Host::stop_daemon() {
  resume_daemon();
  if (!is_running()) return;
  state_ = ProcessState::kStopping;
  shutdown_timer_.set_deadline(scheduler_.get_time() + kShutdownTimeout);
  deliver_input([this] { node_->begin_shutdown(); });
}

void Host::resume_daemon() {
  if (state_ != ProcessState::kPaused) return;
  state_ = ProcessState::kRunning;
  cpu_.set_paused(false);
  // A resumed process may see its expired timers either before or after its old packets.
  if (draw_chance(random_, 50)) cpu_.request_poll();
  for (ReceivedPacket& packet : std::exchange(unread_packets_, {})) handle_packet(std::move(packet));
  for (const InterfaceIndex index : std::exchange(unread_carrier_changes_, {})) update_interface(index);
  input_timer_.set_deadline(scheduler_.get_time() + kMinPollInterval);
}

void Host::exit_daemon() {
  state_ = ProcessState::kExited;
  if (node_) disk_.statements = node_->get_trust_service().get_store().list_statements();
  call_core([&] {
    sessions_.detach_node();
    node_.reset();
  });
  cpu_.clear_work();
  shutdown_timer_.set_deadline(Duration::max());
  recorded_identities_.clear();
  failed_removals_ = {};
  unread_packets_.clear();
  unread_carrier_changes_.clear();
  for (const auto& [kind, clone_source] : std::exchange(operations_after_exit_, {})) {
    // The record has had a clone_state since it was given, with its source node.
    if (!defers_entry(kind) && kind != OperationKind::kCloneState)
      recorder_.record_entry(Operation{kind, {index_}});
    apply_operation(kind, clone_source);
  }
}

void Host::handle_packet(ReceivedPacket packet) {
  if (is_input_dropped(packet.interface_index) || scheduler_.get_time() < link_socket_time_) return;
  if (is_executing()) {
    const std::size_t byte_count = packet.payload.size();
    deliver_packet(InputQueue::kLinkSocket, byte_count, [this, packet = std::move(packet)] {
      node_->get_link_layer().receive_packet(get_local_time(), packet.interface_index, packet.source,
                                             packet.payload,
                                             get_local_time() - clock_.to_local(packet.arrival_time));
    });
  } else if (state_ == ProcessState::kPaused && unread_packets_.size() < kSocketPacketCount) {
    unread_packets_.push_back(std::move(packet));
  }
}

EchoAnswer Host::get_echo_answer() const {
  if (!has_power_) return EchoAnswer::kNone;
  return state_ == ProcessState::kExited ? EchoAnswer::kPortUnreachable : EchoAnswer::kReply;
}

void Host::handle_echo_answer(const PeerAddress& peer, EchoAnswer answer) {
  if (!is_executing() || is_input_dropped(peer.first)) return;
  deliver_packet(InputQueue::kLinkSocket, 0, [this, peer, answer] {
    node_->get_link_layer().report_stall(get_local_time(), peer, answer == EchoAnswer::kReply);
  });
}

void Host::schedule_false_suspicion() {
  suspicion_timer_.set_deadline(scheduler_.get_time() + kMinFalseSuspicionGap +
                                Duration(random_.draw_below(2 * settings_.false_suspicion_interval.count())));
}

void Host::inject_false_suspicion() {
  schedule_false_suspicion();
  if (!is_executing() || network_.get_interface_count(index_) == 0) return;
  const InterfaceIndex index = 1 + random_.draw_below(network_.get_interface_count(index_));
  // If both ends blocked a link in turn, its adjacency could fail.
  const Port& port = network_.get_port(index_, index);
  if (port.peer < index_ || port.daemon_index != index || !port.segment_ports.empty()) return;
  blocked_interface_ = index;
  blocked_until_ = scheduler_.get_time() + kBlockedInputTime;
  deliver_input([this, index] { node_->get_link_layer().report_user_traffic(get_local_time(), index); });
}

void Host::handle_carrier_change(InterfaceIndex index) {
  if (is_executing()) update_interface(index);
  if (state_ == ProcessState::kPaused) unread_carrier_changes_.push_back(index);
}

void Host::update_interface(InterfaceIndex index) {
  const ModelInterface& interface = network_.get_port(index_, index).interface;
  InterfaceConfig config = get_interface_config(index_, index);
  if (interface.get_rate_kbit() > 0) config.port_rate_kbit = kMaxMeasuredRateKbit;
  if (settings_.configures_rates) config.rate_kbit = std::lround(std::ceil(interface.get_rate_kbit()));
  if (settings_.station_rate_error_percent) {
    station_report_interval_ = kMinStationReportInterval;
    station_timer_.set_deadline(scheduler_.get_time() + station_report_interval_);
  }
  deliver_input([this, index, config, has_carrier = interface.has_carrier()] {
    if (has_carrier) {
      node_->get_link_layer().set_interface(get_local_time(), config);
    } else {
      node_->get_link_layer().remove_interface(get_local_time(), index);
    }
  });
}

void Host::count_user_packet(InterfaceIndex index) {
  index = network_.get_port(index_, index).daemon_index;
  if (user_packet_counts_.empty())
    traffic_timer_.set_deadline(scheduler_.get_time() + kTrafficReportInterval);
  ++user_packet_counts_[index];
}

void Host::handle_datagram(const RoutedDatagram& datagram) {
  if (!kernel_.has_address(datagram.destination)) {
    tunnel_.forward_datagram(datagram);
  } else if (datagram.is_encapsulated) {
    receive_stable_packet(StablePacket::decode_packet(datagram.payload));
  } else if (is_executing()) {
    deliver_packet(InputQueue::kDirectorySocket, datagram.payload.size(), [this, payload = datagram.payload] {
      node_->get_directory().receive_datagram(get_local_time(), payload);
    });
  }
}

void Host::capture_packet(const StablePacket& packet) {
  if (!is_executing()) return;
  const Bytes bytes = packet.encode_packet();
  deliver_packet(InputQueue::kLookupDevice, bytes.size(), [this, bytes, arrival_time = get_local_time()] {
    node_->get_directory().receive_user_packet(get_local_time(), bytes, get_local_time() - arrival_time);
  });
}

void Host::send_stable_packet(const StablePacket& packet) {
  if (!tunnel_.send_packet(packet)) capture_packet(packet);
}

void Host::receive_stable_packet(StablePacket packet) {
  if (!tunnel_.is_configured() || packet.destination != tunnel_.get_id()) return;
  if (packet.kind == StablePacket::Kind::kEchoRequest) {
    send_stable_packet({StablePacket::Kind::kEchoReply, packet.destination, packet.source});
  } else if (is_executing()) {
    const std::size_t byte_count = packet.payload.size();
    deliver_packet(InputQueue::kSessionSocket, byte_count, [this, packet = std::move(packet)] {
      sessions_.receive_packet(get_local_time(), packet);
    });
  }
}

void Host::count_internet_request() {
  if (sessions_.count_sent_packet() && is_executing()) {
    deadline_timer_.set_deadline(
        std::min(deadline_timer_.get_deadline(), scheduler_.get_time() + kSelectorPollInterval));
  }
}

void Host::handle_unreachable_error(const Ipv6Address& destination) {
  if (is_executing())
    deliver_packet(InputQueue::kLinkSocket, 0, [this, destination] {
      node_->get_directory().receive_unreachable_error({destination, 128});
    });
}

void Host::report_user_traffic() {
  if (is_executing()) {
    deliver_input([this, counts = user_packet_counts_] {
      reported_busy_count_ = counts.size();
      for (const auto& [index, count] : counts)
        node_->get_link_layer().report_user_traffic(get_local_time(), index,
                                                    count * 1s / kTrafficReportInterval);
    });
  }
  user_packet_counts_.clear();
}

void Host::report_station_rates() {
  station_report_interval_ = std::min(2 * station_report_interval_, kMaxStationReportInterval);
  station_timer_.set_deadline(scheduler_.get_time() + station_report_interval_);
  if (!is_executing()) return;
  deliver_input([this] {
    for (InterfaceIndex index = 1; index <= network_.get_interface_count(index_); ++index) {
      const Port& port = network_.get_port(index_, index);
      const double error =
          settings_.station_rate_error_percent.value_or(0) / 100 * (2 * draw_fraction(random_) - 1);
      node_->get_link_layer().report_station_rate(
          get_local_time(), port.daemon_index, get_interface_config(port.peer, 0).mac_address,
          std::llround(port.interface.get_rate_kbit() * 1000 / 8 * (1 + error)));
    }
  });
}

void Host::poll_node() {
  if (!is_executing()) return;
  const Duration now = scheduler_.get_time();
  input_timer_.set_deadline(Duration::max());
  if (failed_removals_.get_next_retry() <= now) activate_locators();
  cpu_.add_work(Activity::kCompute, kIterationCost);
  if (cpu_.is_limited() && now >= next_prober_time_) add_prober_work();
  Duration deadline{};
  call_core([&] {
    if (settings_.max_activation_delay > Duration{})
      node_->set_pending_activations(activation_queue_.list_pending_addresses());
    node_->set_pending_removals(failed_removals_.list_addresses());
    if (runs_sessions_) sessions_.poll_sessions(get_local_time());
    output_ = node_->poll(get_local_time());
    if (const auto& key = output_.directory.new_node_key; key && settings_.has_certificates)
      node_->get_trust_service().set_config(get_local_time(), make_trust_config(*key, is_gateway_));
    if (runs_sessions_) sessions_.handle_moves(get_local_time(), output_.directory.moved_ids);
    deadline = clock_.to_simulated(
        std::min(node_->get_next_deadline(), runs_sessions_ ? sessions_.get_next_deadline() : kNever));
  });
  cpu_.set_send_backlog(node_->get_link_layer().has_send_backlog());
  queue_output();
  const std::string spin =
      spin_detector_.count_poll(now, deadline <= now, network_.get_interface_count(index_));
  if (!spin.empty()) throw_failure("spin", spin);
  deadline = std::min(deadline, failed_removals_.get_next_retry());
  if (cpu_.is_limited()) deadline = std::min(deadline, next_prober_time_);
  deadline_timer_.set_deadline(std::max(deadline, now + kMinPollInterval));
  if (state_ == ProcessState::kStopping && node_->is_shutdown_complete())
    cpu_.queue_output([this] { exit_daemon(); });
}

void Host::add_prober_work() {
  next_prober_time_ = scheduler_.get_time() + kProberInterval;
  const std::size_t neighbor_count = network_.get_interface_count(index_);
  cpu_.add_work(Activity::kCompute, kProberBaseCost + kProberCostPerNeighbor * neighbor_count +
                                        kProberCostPerBusyInterface * std::exchange(reported_busy_count_, 0));
}

void Host::add_send_work(std::size_t byte_count) {
  cpu_.add_work(Activity::kSend,
                kSendCost + kCostPerByte * byte_count + kSendCostPerInterface * daemon_interface_count_);
}

void Host::queue_output() {
  const std::size_t change_count =
      output_.replaced_routes.size() + output_.removed_routes.size() + (output_.locators ? 1 : 0);
  cpu_.add_work(Activity::kNetlink, kNetlinkCost * change_count);
  cpu_.queue_output([this] { apply_kernel_changes(output_); });
  for (Packet& packet : output_.packets) {
    add_send_work(packet.payload.size());
    cpu_.queue_output([this, &packet] { network_.send_packet(index_, std::move(packet)); });
  }
  for (const PeerAddress& peer : node_->get_link_layer().take_silent_neighbors()) {
    add_send_work(0);
    cpu_.queue_output([this, peer] { network_.send_echo_request(index_, peer); });
  }
  const DirectoryOutput& directory = output_.directory;
  cpu_.add_work(Activity::kNetlink,
                kNetlinkCost * (directory.routes.size() + directory.correspondents.size()));
  cpu_.queue_output([this] { finish_output(output_); });
  for (DirectDatagram& datagram : output_.directory.datagrams) {
    add_send_work(datagram.payload.size());
    cpu_.queue_output([this, &datagram] { tunnel_.send_datagram(std::move(datagram)); });
  }
  if (runs_sessions_) queue_session_effects();
}

void Host::queue_session_effects() {
  ModelSessions::Effects effects = sessions_.take_effects();
  record_events(std::move(effects.events));
  cpu_.add_work(Activity::kNetlink, kNetlinkCost * effects.netlink_call_count);
  // Traffic itself repeats the user packets that have waited for a route.
  for (const Bytes& bytes : output_.directory.packets) {
    StablePacket packet = StablePacket::decode_packet(bytes);
    if (packet.kind == StablePacket::Kind::kSessionMessage || packet.kind >= StablePacket::Kind::kEchoRequest)
      effects.packets.push_back(std::move(packet));
  }
  for (StablePacket& packet : effects.packets) {
    add_send_work(packet.payload.size());
    cpu_.queue_output([this, packet = std::move(packet)] { send_stable_packet(packet); });
  }
}

void Host::record_events(std::vector<Event> events) {
  for (Event& event : events)
    recorder_.record_entry(EventEntry{index_, std::string(event.kind), std::move(event.detail), event.value});
}

void Host::apply_kernel_changes(Output& output) {
  record_events(std::move(output.events));
  for (KernelRoute& route : output.replaced_routes) {
    route.interface_index = find_route_port(route);
    kernel_.replace_route(route);
  }
  if (output.locators) {
    activation_queue_.set_locators(scheduler_.get_time(), std::move(*output.locators),
                                   settings_.max_activation_delay, random_);
    if (activation_queue_.get_next_activation() != Duration::max() && is_running()) record_identities();
    activate_locators();
  }
  for (const Ipv6Prefix& prefix : output.removed_routes) kernel_.remove_route(prefix);
  if (output.identities_changed || (output.locators && !recorded_identities_.empty())) record_identities();
}

void Host::finish_output(Output& output) {
  if (output.restart_hint)
    disk_ = {node_->get_status().node_id, std::move(*output.restart_hint), disk_.cloned_node_id};
  tunnel_.apply_output(node_->get_directory(), output.directory);
}

InterfaceIndex Host::find_route_port(const KernelRoute& route) const {
  const InterfaceIndex index = route.interface_index;
  const InterfaceIndex port_index = network_.find_port(index_, {index, route.gateway});
  if (index != 0 && port_index == 0) {
    throw_failure("invalid_route",
                  fmt::format("the route to {} has gateway {}, which is not on interface {}",
                              format_prefix(route.prefix), format_address(route.gateway), index));
  }
  return port_index;
}

void Host::record_identities() {
  NodeStatus status = node_->get_status();
  std::vector<std::vector<GroupId>> identities;
  identities.reserve(status.connectivity_identities.size());
  for (IdentityStatus& identity : status.connectivity_identities)
    identities.push_back(std::move(identity.group_ids));
  // Like ventod, the node is in its old and new groups as a connectivity identity until the activation.
  if (const std::set<Ipv6Address> pending = activation_queue_.list_pending_addresses(); !pending.empty()) {
    std::set<std::vector<GroupId>> all(identities.begin(), identities.end());
    all.insert(recorded_identities_.begin(), recorded_identities_.end());
    for (const Locator& locator : activation_queue_.get_locators()) {
      if (pending.contains(locator.address)) all.emplace(locator.group_ids.begin(), locator.group_ids.end());
    }
    identities.assign(all.begin(), all.end());
  }
  if (identities == recorded_identities_) return;
  recorded_identities_ = identities;
  recorder_.record_entry(IdentitiesEntry{index_, std::move(identities)});
}

void Host::activate_locators() {
  const Duration now = scheduler_.get_time();
  const std::set<Ipv6Address> earlier_failures = failed_removals_.list_addresses();
  kernel_.set_locators(get_local_time(), failed_removals_.attempt_removals(
                                             now, kernel_.get_locators(),
                                             activation_queue_.activate_locators(now), settings_, random_));
  for (const Ipv6Address& address : failed_removals_.list_addresses()) {
    if (!earlier_failures.contains(address)) recorder_.record_entry(GroupsEntry{index_, address, {}});
  }
  activation_timer_.set_deadline(activation_queue_.get_next_activation());
  schedule_expiry();
}

void Host::handle_activation() {
  activate_locators();
  if (is_running()) record_identities();
  if (is_executing()) deliver_input([] {});
}

// Like ventod, the node is in the groups of an expired locator as a connectivity identity until its daemon
// has seen the end of the lease.
void Host::expire_locators() {
  std::vector<std::vector<GroupId>> identities = recorded_identities_;
  for (const Locator& locator : activation_queue_.get_locators()) {
    if (is_executing() && locator.deadline <= get_local_time() && locator.group_ids.front() != 0)
      identities.emplace_back(locator.group_ids.begin(), locator.group_ids.end());
  }
  if (std::exchange(recorded_identities_, identities) != identities)
    recorder_.record_entry(IdentitiesEntry{index_, std::move(identities)});
  kernel_.expire_locators(get_local_time());
  schedule_expiry();
}

void Host::schedule_expiry() {
  const Duration expiry = clock_.to_simulated(kernel_.get_next_expiry());
  expiry_timer_.set_deadline(expiry == Duration::max() ? expiry : expiry + expiry_delay_);
}

}  // namespace vento::sim

#include "topology/topology_collector.hpp"

namespace vento {
namespace {

constexpr Duration kCollectionLifetime = 10s;
/// Each round computes the paths to all nodes.
constexpr Duration kRoundInterval = 100ms;
/// In reports, of about 200 bytes each.
constexpr int kReportWindowSize = 384;
constexpr int kEstimatedGroupSize = 32;
constexpr int kMaxAttemptsPerNode = 3;
/// A request ends after the first time without any report, or the second without one of its own. While others
/// arrive, its own may be queued behind them.
constexpr Duration kReportSilenceTimeout = 2s;
constexpr Duration kReportRequestTimeout = 20s;
/// The silence timeout is multiplied by the cost of the path's slowest link in this unit, that of 1 Mbit/s.
/// User traffic on a slower link delays reports for many seconds.
constexpr std::uint32_t kSlowLinkCost = 128;
/// That of 4 Mbit/s, at which the window takes 0.15 s. A report that crosses a slower link takes as much more
/// of the window, so the queue that a lookup meets there is no longer.
constexpr std::uint32_t kCostPerWeight = 32;

}  // namespace

TopologyCollector::TopologyCollector(Context& context, Relay& relay, const NodeReporter& reporter)
    : context_(context), relay_(relay), reporter_(reporter) {
  relay.set_handler<NodeReport>([this](const NodeReport& report, const Path&) {
    if (collection_) handle_report(*collection_, report);
  });
}

void TopologyCollector::start_collection(Instant now) {
  context_.now = now;
  if (collection_ && !collection_->is_complete) return;
  collection_ = Collection{.first_token = context_.random.draw_id(), .expiry = now + kCollectionLifetime};
  collection_->graph.add_report(reporter_.build_report());
  context_.request_pass();
}

std::optional<TopologyCollector::Progress> TopologyCollector::read_progress(Instant now) {
  if (!collection_) return std::nullopt;
  collection_->expiry = now + kCollectionLifetime;
  return Progress{collection_->first_token, collection_->is_complete, &collection_->graph};
}

void TopologyCollector::handle_report(Collection& collection, const NodeReport& report) const {
  if (collection.is_complete || report.token - collection.first_token >= collection.request_count) return;
  const std::size_t previous_count = collection.graph.get_reports().size();
  collection.graph.add_report(report);
  const bool is_new = collection.graph.get_reports().size() > previous_count;
  const auto entry = collection.requests.find(report.token);
  if (is_new || entry != collection.requests.end()) collection.last_report = context_.now;
  if (entry == collection.requests.end()) return;
  Request& request = entry->second;
  request.active_at = context_.now;
  if (report.incarnation == collection.graph.get_vertices()[request.target].incarnation)
    request.expected_count = 1 + report.forwarded_count;
  if (++request.received_count >= request.expected_count) collection.requests.erase(entry);
}

void TopologyCollector::send_requests(Collection& collection) {
  int outstanding_count = 0;
  std::set<GroupId> pending_groups;
  std::set<std::uint32_t> pending_targets;
  const auto count_request = [&](const Request& request) {
    outstanding_count += request.weight * (request.expected_count - request.received_count);
    pending_targets.insert(request.target);
    if (request.group != 0) pending_groups.insert(request.group);
  };
  for (const auto& [token, request] : collection.requests) count_request(request);
  if (outstanding_count >= kReportWindowSize) return;
  for (const std::uint32_t index : collection.graph.list_unreported_vertices()) {
    const GroupId group = collection.graph.get_vertices()[index].group;
    if (outstanding_count >= kReportWindowSize) break;
    if (pending_targets.contains(index) || pending_groups.contains(group) ||
        collection.attempt_counts[index] == kMaxAttemptsPerNode)
      continue;
    ++collection.attempt_counts[index];
    const bool includes_group = group != 0 && collection.requested_groups.insert(group).second;
    const std::uint64_t token = collection.first_token + collection.request_count++;
    const Path path = collection.graph.get_path(index);
    const std::uint32_t max_cost = collection.graph.get_max_link_cost(index);
    count_request(collection.requests[token] = {
                      .target = index,
                      .group = includes_group ? group : 0,
                      .expected_count = includes_group ? kEstimatedGroupSize : 1,
                      .weight = static_cast<int>(std::clamp<std::uint32_t>(
                          max_cost / kCostPerWeight, 1, kReportWindowSize / kEstimatedGroupSize)),
                      .active_at = context_.now,
                      .path = path,
                      .silence_timeout = std::max(max_cost / kSlowLinkCost, 1U) * kReportSilenceTimeout});
    relay_.send_message(path,
                        ReportRequest{token, includes_group, 0, reverse_path(context_.self, path), true},
                        {.is_urgent = true});
  }
}

void TopologyCollector::poll() {
  if (collection_ && context_.has_reached(collection_->expiry)) collection_.reset();
  if (!collection_ || collection_->is_complete || !context_.has_reached(collection_->next_round)) return;
  Collection& collection = *collection_;
  collection.next_round = context_.schedule_pass(kRoundInterval);
  std::erase_if(collection.requests, [&](const auto& entry) {
    const Request& request = entry.second;
    if (context_.now < std::min(std::max(request.active_at, collection.last_report) + request.silence_timeout,
                                request.active_at + kReportRequestTimeout))
      return false;
    if (request.received_count == 0) collection.graph.record_failure(request.path);
    return true;
  });
  if (!collection.graph.is_truncated()) send_requests(collection);
  collection.is_complete = collection.requests.empty();
}

}  // namespace vento

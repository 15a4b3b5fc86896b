#include "topology/path_tracer.hpp"

namespace vento {
namespace {

constexpr std::size_t kMaxTraceCount = 8;

}  // namespace

PathTracer::PathTracer(Context& context, const LinkLayer& links, Relay& relay,
                       const KernelTable& kernel_table, const NameService& names)
    : context_(context), links_(links), relay_(relay), kernel_table_(kernel_table), names_(names) {
  relay.set_handler<TraceRequest>(
      [this](const TraceRequest& request, const Path&) { handle_request(request); });
  relay.set_handler<TraceReply>([this](const TraceReply& reply, const Path&) {
    if (const auto trace = traces_.find(reply.token); trace != traces_.end())
      trace->second[reply.distance] = reply;
  });
}

std::uint64_t PathTracer::start_trace(Instant now, const Ipv6Address& destination) {
  context_.now = now;
  if (traces_.size() == kMaxTraceCount) traces_.erase(traces_.begin());
  traces_[++last_token_] = {};
  relay_.send_message({}, TraceRequest{last_token_, destination});
  return last_token_;
}

std::map<std::uint8_t, TraceReply> PathTracer::get_replies(std::uint64_t token) const {
  return traces_.contains(token) ? traces_.at(token) : std::map<std::uint8_t, TraceReply>();
}

std::optional<NeighborStatus> PathTracer::find_next_hop(const Ipv6Address& destination) const {
  KernelRoute best;
  for (const KernelTable::Entry& entry : kernel_table_.compute_routes()) {
    if (kLocatorSpace.contains(entry.route.prefix) && entry.route.prefix.contains({destination, 128}) &&
        entry.route.prefix.length >= best.prefix.length)
      best = entry.route;
  }
  for (const NeighborStatus& neighbor : links_.get_neighbors()) {
    if (neighbor.info.interface_index == best.interface_index && neighbor.info.address == best.gateway)
      return neighbor;
  }
  return std::nullopt;
}

void PathTracer::handle_request(TraceRequest request) {
  if (!request_limiter_.take_token(context_.now)) return;
  Path& return_path = request.return_path;
  TraceReply reply{request.token, static_cast<std::uint8_t>(return_path.size())};
  const bool is_last = contains(return_path, context_.self) || return_path.size() == kMaxPathLength;
  if (const auto next_hop = find_next_hop(request.destination); next_hop && !is_last) {
    reply.link = LinkReport::from_status(*next_hop);
    reply.neighbor_name = names_.get_neighbor_name(next_hop->id);
  }
  relay_.send_message(return_path, reply, {.is_urgent = true});
  if (!reply.link) return;
  return_path.insert(return_path.begin(), context_.self);
  relay_.send_message({reply.link->neighbor}, request, {.is_urgent = true});
}

}  // namespace vento

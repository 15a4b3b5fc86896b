#include "topology/node_reporter.hpp"

#include "directory/rendezvous.hpp"

namespace vento {

NodeReporter::NodeReporter(Context& context, const LinkLayer& links, const GroupSet& groups, Relay& relay,
                           const NameService& names, const RecordSigner& signer, NodeId node_id)
    : context_(context),
      links_(links),
      groups_(groups),
      relay_(relay),
      names_(names),
      signer_(signer),
      node_id_(node_id) {
  relay.set_handler<ReportRequest>(
      [this](const ReportRequest& request, const Path&) { handle_request(request); });
}

GroupId NodeReporter::find_neighbor_group(NeighborId neighbor) const {
  const auto summary = groups_.get_summaries().find(neighbor);
  if (summary == groups_.get_summaries().end()) return 0;
  for (const MembershipSummary& group : summary->second.memberships) {
    if (group.level == 1 && group.is_preferred) return group.id;
  }
  return 0;
}

NodeReport NodeReporter::build_report() const {
  NodeReport report{.incarnation = context_.self,
                    .node_id = node_id_,
                    .host_name = names_.get_host_name(),
                    .host = host_report_};
  if (signer_.get_id() != node_id_ >> 8) report.stable_id = signer_.get_id();
  if (!groups_.get_own_addresses().empty()) {
    const GroupAddress& address = groups_.get_own_addresses().front();
    report.locator = address.prefix.to_ipv6().address;
    report.group_ids.assign(address.group_ids.begin(), address.group_ids.end());
  }
  for (const NeighborStatus& neighbor : links_.get_neighbors()) {
    if (report.links.size() == kMaxReportedLinks) break;
    LinkReport& link = report.links.emplace_back(LinkReport::from_status(neighbor));
    if (const GroupId group = find_neighbor_group(neighbor.id); group != report.get_group())
      link.neighbor_group = group;
  }
  return report;
}

void NodeReporter::handle_request(const ReportRequest& request) {
  if (!request_limiter_.take_token(context_.now)) return;
  NodeReport report = build_report();
  report.token = request.token;
  if (!report.group_ids.empty() && report.get_group() == request.known_group) report.group_ids.resize(1);
  if (const Membership* group = request.includes_group ? find_own_group(groups_, 1) : nullptr) {
    for (const Route* route : group->routes.list_routes(DestinationKind::kChild)) {
      if (route->path.empty()) continue;
      const Path return_path =
          join_paths(route->path.back(), reverse_path(context_.self, route->path), request.return_path);
      relay_.send_message(route->path,
                          ReportRequest{request.token, false, group->id, return_path, request.is_urgent},
                          {.is_urgent = request.is_urgent});
      ++report.forwarded_count;
    }
  }
  relay_.send_message(request.return_path, report, {.is_urgent = request.is_urgent});
}

}  // namespace vento

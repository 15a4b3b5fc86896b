// Answers the requests of a TopologyCollector. It keeps no state: every report goes straight to the
// collector.
#pragma once

#include "topology/host_report.hpp"
#include "topology/link_report.hpp"

namespace vento {

/// Keeps a report below the size limit of a message. The other ends report the further links of a hub.
inline constexpr std::size_t kMaxReportedLinks = 1024;

struct ReportRequest {
  static constexpr MessageType kType = MessageType::kReportRequest;

  std::uint64_t token = 0;
  /// The receiver passes the request on to the other members of its level 1 group.
  bool includes_group = false;
  /// If this is the group of the receiver, the sender reports the groups above it.
  GroupId known_group = 0;
  Path return_path;
  /// The reports may use the idle capacity of the links, as lookups do. Release 0.3.0 has too large a window.
  bool is_urgent = false;

  [[nodiscard]] bool is_valid() const { return return_path.size() <= 2 * kMaxPathLength; }
  VENTO_FIELDS(token, includes_group, known_group, return_path, is_urgent)
};

struct NodeReport {
  static constexpr MessageType kType = MessageType::kNodeReport;

  std::uint64_t token = 0;
  /// The number of nodes to which the sender has passed the request.
  std::uint16_t forwarded_count = 0;
  Incarnation incarnation = 0;
  NodeId node_id = 0;
  std::string host_name;
  std::optional<Ipv6Address> locator;
  /// Of `locator`, level 1 first. Only that one if it is ReportRequest::known_group.
  std::vector<GroupId> group_ids;
  std::vector<LinkReport> links;
  /// 0 unless the key has changed since the start, so that `node_id` does not begin with the stable ID.
  StableId stable_id = 0;
  /// Release 0.3.0 sends none, and no rate or traffic of its links.
  std::optional<HostReport> host;

  [[nodiscard]] GroupId get_group() const { return group_ids.empty() ? 0 : group_ids.front(); }
  [[nodiscard]] bool is_valid() const {
    return (host_name.empty() || is_host_name(host_name)) && group_ids.size() <= kTopLevel &&
           links.size() <= kMaxReportedLinks;
  }
  VENTO_FIELDS(token, forwarded_count, incarnation, node_id, host_name, locator, group_ids, links, stable_id,
               host)
};

class NodeReporter {
 public:
  NodeReporter(Context& context, const LinkLayer& links, const GroupSet& groups, Relay& relay,
               const NameService& names, const RecordSigner& signer, NodeId node_id);

  [[nodiscard]] NodeReport build_report() const;
  [[nodiscard]] HostReport& get_host_report() { return host_report_; }

 private:
  void handle_request(const ReportRequest& request);
  [[nodiscard]] GroupId find_neighbor_group(NeighborId neighbor) const;

  Context& context_;
  const LinkLayer& links_;
  const GroupSet& groups_;
  Relay& relay_;
  const NameService& names_;
  const RecordSigner& signer_;
  NodeId node_id_;
  HostReport host_report_;
  RateLimiter request_limiter_{250ms, 16};
};

}  // namespace vento

// The promise checker. It consumes the entries of one run in time order and produces the report.
// Its memory depends on the size of the mesh, not on the length of the run.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>

#include "check/record.hpp"
#include "check/walk.hpp"

namespace vento {

/// The fields are listed in docs/scenarios.md. `report["passed"]` selects exit status 0 or 1.
using Report = nlohmann::ordered_json;

/// Receives one line of text with the time, the promise and the message.
using ViolationHandler = std::function<void(const std::string&)>;

struct Progress {
  /// All connected pairs have working routes.
  bool reachable = false;
  /// In addition, each component prefers one network ID and no join waits.
  bool settled = false;
  std::size_t running_count = 0;
  std::size_t unaddressed_count = 0;
  /// Running nodes that hold more than one locator.
  std::size_t moving_count = 0;
  std::size_t network_count = 0;
  std::size_t component_count = 0;
  std::size_t identity_count = 0;
  std::size_t violation_count = 0;
};

class Checker {
 public:
  /// `scenario` must outlive the checker. Nodes and links start as its `up` fields say.
  explicit Checker(const Scenario& scenario);
  ~Checker();

  /// `handler` gets every violation when it is found. The report lists only the first of each promise.
  void set_violation_handler(const ViolationHandler& handler);
  /// Entries with equal times form one atomic step. A time in the past counts as the current time.
  void add_entry(const RecordEntry& entry);

  /// Incremental: cheap enough to call after every step.
  Progress get_progress();
  /// Returns the fields `passed`, `promises` and `end_conditions` of the report so far.
  [[nodiscard]] Report get_verdicts() const;
  /// Returns the fields of write_route_metrics for the current routes.
  [[nodiscard]] Report get_route_metrics() const;

  /// Follows the current kernel routes from `source`.
  [[nodiscard]] Walk walk_routes(NodeIndex source, const Ipv6Address& destination) const;
  /// Returns the locators in the kernel of `node`, preferred first.
  [[nodiscard]] std::vector<Ipv6Address> get_locators(NodeIndex node) const;
  /// Returns why the mesh is not settled, such as a failing walk; empty if it is settled.
  std::string describe_unsettled_state();

  /// Ends the run at the time of the last entry. Call it once.
  Report finish_run();

 private:
  class Components;
  std::unique_ptr<Components> components_;
};

/// Returns the verdicts, the first violations and the main figures as lines of text for a terminal.
std::string format_summary(const Report& report);

}  // namespace vento

// Traces every day of an ageing run, and keeps only the days that lead up to a violation.
#pragma once

#include "sim/mesh.hpp"
#include "sim/output_file.hpp"

namespace vento::sim {

/// Writes `day-N.trace`, with route changes, and `day-N.state`. Throws std::system_error with the path.
class DailyTrace {
 public:
  /// A split is judged after 60 s, which by default is up to this many days later.
  static constexpr std::size_t kPrecedingDayCount = 2;

  /// Creates `directory` and starts day 1, which includes the cold start. Must outlive the run of `mesh`.
  DailyTrace(Mesh& mesh, std::filesystem::path directory);
  DailyTrace(const DailyTrace&) = delete;
  DailyTrace& operator=(const DailyTrace&) = delete;

  /// With `has_violation`, dumps the state and keeps the traces of this day and the preceding ones.
  void finish_day(bool has_violation);

 private:
  [[nodiscard]] std::filesystem::path get_path(std::size_t day, std::string_view extension) const;

  Mesh& mesh_;
  std::filesystem::path directory_;
  std::size_t day_ = 1;
  std::size_t last_violation_day_ = 0;
  std::optional<OutputFile> file_;
};

}  // namespace vento::sim

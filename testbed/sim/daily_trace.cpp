#include "sim/daily_trace.hpp"

#include <fmt/format.h>

#include "sim/state_dump.hpp"
#include "sim/trace.hpp"

namespace vento::sim {

DailyTrace::DailyTrace(Mesh& mesh, std::filesystem::path directory)
    : mesh_(mesh), directory_(std::move(directory)) {
  std::filesystem::create_directories(directory_);
  file_.emplace(get_path(day_, "trace"));
  mesh.get_recorder().add_observer([this](const RecordEntry& entry) {
    file_.value().get_stream() << format_trace_line(mesh_, entry, {.includes_routes = true});
  });
}

void DailyTrace::finish_day(bool has_violation) {
  file_.value().close_file();
  if (has_violation) {
    last_violation_day_ = day_;
    write_output_file(get_path(day_, "state"), format_state_dump(mesh_, {}));
  }
  if (day_ > last_violation_day_ + kPrecedingDayCount)
    std::filesystem::remove(get_path(day_ - kPrecedingDayCount, "trace"));
  file_.emplace(get_path(++day_, "trace"));
}

std::filesystem::path DailyTrace::get_path(std::size_t day, std::string_view extension) const {
  return directory_ / fmt::format("day-{}.{}", day, extension);
}

}  // namespace vento::sim

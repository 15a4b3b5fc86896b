#include "log/logger.hpp"

#include <fmt/format.h>

#include "control/json.hpp"
#include "os/clock.hpp"

namespace vento {
namespace {

constexpr Duration kWarningInterval = 60s;

}  // namespace

void Logger::log_event(const Event& event) {
  ++event_counts_[event.kind];
  write_record("event", {{"kind", event.kind}, {"detail", event.detail}, {"value", event.value}});
}

void Logger::log_warning(const std::string& detail) {
  const Instant now = read_clock();
  std::erase_if(warning_deadlines_, [now](const auto& entry) { return entry.second <= now; });
  if (warning_deadlines_.emplace(detail, now + kWarningInterval).second) log_event({"warning", detail});
}

void Logger::log_new_locators(const std::vector<Locator>& locators) {
  auto previous = std::exchange(logged_locators_, {});
  for (const Locator& locator : locators) {
    logged_locators_[locator.address] = locator.group_ids;
    // An inherited locator has no group IDs until it is reclaimed, and the previous daemon has logged them.
    if (previous[locator.address] == locator.group_ids) continue;
    write_record("groups", {{"address", format_address(locator.address)},
                            {"group_ids", format_ids(locator.group_ids)}});
  }
}

void Logger::log_identities(const std::vector<IdentityStatus>& identities, bool keeps_previous) {
  const auto previous = logged_identities_;
  if (!keeps_previous) logged_identities_.clear();
  for (const IdentityStatus& identity : identities) {
    if (std::ranges::count(logged_identities_, identity.group_ids) == 0)
      logged_identities_.push_back(identity.group_ids);
  }
  Json list = Json::array();
  for (const auto& group_ids : logged_identities_) list.push_back(format_ids(group_ids));
  if (logged_identities_ != previous) write_record("identities", {{"identities", list}});
}

void Logger::write_record(std::string_view type, const Json& fields) {
  const Instant now = read_clock();
  Json record{{"boottime_s", to_seconds(now.time_since_epoch())}, {"type", type}};
  record.update(fields);
  const std::string line = serialize_json(record) + "\n";
  if (format_ == LogFormat::kJson) {
    write_line(line);
  } else {
    write_text(now, format_record(record));
  }
  publish_line_(line);
}

void Logger::write_text(Instant now, const std::string& text) {
  if (!text_limiter_.take_token(now)) {
    ++suppressed_line_count_;
    return;
  }
  const std::uint64_t suppressed_count = std::exchange(suppressed_line_count_, 0);
  write_line(suppressed_count == 0
                 ? text + "\n"
                 : fmt::format("{} [{} earlier lines suppressed]\n", text, suppressed_count));
}

void Logger::write_line(const std::string& line) {
  if (!writer_.write_line(line)) ++dropped_line_count_;
}

void Logger::poll() {
  if (dropped_line_count_ == 0 || writer_.has_buffered_lines()) return;
  const std::int64_t count = std::exchange(dropped_line_count_, 0);
  log_event(
      {"warning", fmt::format("log: dropped {} lines that standard error did not accept", count), count});
}

}  // namespace vento

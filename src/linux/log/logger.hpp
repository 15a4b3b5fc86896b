// The log on standard error. Every record has "boottime_s" and "type", and also goes to `ventoctl watch`.
#pragma once

#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>

#include "base/event.hpp"
#include "base/rate_limiter.hpp"
#include "config/config.hpp"
#include "node/status.hpp"
#include "os/log_writer.hpp"

namespace vento {

class Logger {
 public:
  using LineHandler = std::function<void(std::string_view json_line)>;

  Logger(EventLoop& event_loop, LogFormat format, LineHandler publish_line)
      : writer_(event_loop), publish_line_(std::move(publish_line)), format_(format) {}

  void set_format(LogFormat format) { format_ = format; }

  void log_event(const Event& event);
  /// Logs an event of kind "warning", unless the same `detail` was logged within the last minute.
  void log_warning(const std::string& detail);
  /// Logs the group IDs of each locator that was not in the previous call.
  void log_new_locators(const std::vector<Locator>& locators);
  /// Logs `identities` if their groups differ from the previous call.
  void log_identities(const std::vector<IdentityStatus>& identities, bool keeps_previous = false);
  /// Reports the dropped lines once the reader of the log has caught up.
  void poll();

  [[nodiscard]] const std::map<std::string_view, std::uint64_t>& get_event_counts() const {
    return event_counts_;
  }

 private:
  void write_record(std::string_view type, const nlohmann::ordered_json& fields);
  void write_text(Instant now, const std::string& text);
  void write_line(const std::string& line);

  LogWriter writer_;
  LineHandler publish_line_;
  LogFormat format_;
  std::map<std::string_view, std::uint64_t> event_counts_;
  std::map<std::string, Instant> warning_deadlines_;
  std::map<Ipv6Address, GroupIds> logged_locators_;
  std::vector<std::vector<GroupId>> logged_identities_;
  /// Peers cause events, so the text log has a rate limit. The JSON log is a complete record for programs.
  RateLimiter text_limiter_{100ms, 200};
  std::uint64_t suppressed_line_count_ = 0;
  std::int64_t dropped_line_count_ = 0;
};

}  // namespace vento

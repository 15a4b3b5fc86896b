// Typed access to JSON input. Every error names the field by its path, such as `links[3].rate_kbit`.
#pragma once

#include <nlohmann/json.hpp>

#include "scenario/scenario.hpp"

namespace vento {

/// Throws InputError on a syntax error or on nesting deeper than 64 levels.
nlohmann::json parse_json(std::string_view text);

inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

/// A view of one value, which may be absent. A getter throws InputError if the value has the wrong type or
/// range, or if it is absent and no `fallback` is given. `null` counts as absent.
class JsonField {
 public:
  explicit JsonField(const nlohmann::json& document) : value_(&document) {}

  [[nodiscard]] JsonField operator[](const char* key) const;
  [[nodiscard]] bool is_present() const { return value_ != nullptr && !value_->is_null(); }

  [[nodiscard]] bool get_bool(std::optional<bool> fallback = {}) const;
  [[nodiscard]] std::int64_t get_integer(std::int64_t minimum = INT64_MIN, std::int64_t maximum = INT64_MAX,
                                         std::optional<std::int64_t> fallback = {}) const;
  /// Returns an integer in [0, count).
  [[nodiscard]] std::uint32_t get_index(std::size_t count) const;
  /// Returns a number in [0, maximum].
  [[nodiscard]] double get_number(double maximum, std::optional<double> fallback = {}) const;
  /// Reads a number of seconds.
  [[nodiscard]] Duration get_duration(std::optional<Duration> fallback = {}) const;
  [[nodiscard]] Duration get_signed_duration() const;
  [[nodiscard]] std::string get_string(const char* fallback = nullptr) const;
  /// An absent array has no elements.
  [[nodiscard]] std::vector<JsonField> get_elements(std::size_t max_count = SIZE_MAX) const;

  void require_presence() const;
  [[noreturn]] void throw_error(std::string_view problem) const;

 private:
  JsonField(const nlohmann::json* value, std::string path) : value_(value), path_(std::move(path)) {}
  [[noreturn]] void throw_mismatch(std::string_view expected) const;

  const nlohmann::json* value_;
  std::string path_;
};

}  // namespace vento

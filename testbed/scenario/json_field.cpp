#include "scenario/json_field.hpp"

#include <fmt/format.h>

namespace vento {
namespace {

constexpr int kMaxDepth = 64;
constexpr double kMaxSeconds = 1e9;
constexpr std::size_t kMaxQuotedLength = 60;

bool is_nested_deeper(const nlohmann::json& value, int max_depth) {
  return value.is_structured() &&
         (max_depth == 0 || std::any_of(value.begin(), value.end(), [&](const nlohmann::json& element) {
            return is_nested_deeper(element, max_depth - 1);
          }));
}

}  // namespace

nlohmann::json parse_json(std::string_view text) {
  try {
    auto document = nlohmann::json::parse(text);
    if (is_nested_deeper(document, kMaxDepth)) {
      throw InputError(fmt::format("JSON is nested deeper than {} levels", kMaxDepth));
    }
    return document;
  } catch (const nlohmann::json::exception& error) {
    throw InputError(fmt::format("invalid JSON: {}", std::string_view(error.what()).substr(0, 300)));
  }
}

JsonField JsonField::operator[](const char* key) const {
  if (!is_present() || !value_->is_object()) throw_mismatch("an object");
  const auto member = value_->find(key);
  return {member == value_->end() ? nullptr : &*member, path_.empty() ? key : path_ + "." + key};
}

bool JsonField::get_bool(std::optional<bool> fallback) const {
  if (!is_present() && fallback) return *fallback;
  if (!is_present() || !value_->is_boolean()) throw_mismatch("true or false");
  return value_->get<bool>();
}

std::int64_t JsonField::get_integer(std::int64_t minimum, std::int64_t maximum,
                                    std::optional<std::int64_t> fallback) const {
  if (!is_present() && fallback) return *fallback;
  if (!is_present() || !value_->is_number_integer()) throw_mismatch("an integer");
  const auto integer = value_->get<std::int64_t>();
  const bool has_overflowed = value_->is_number_unsigned() && integer < 0;
  if (has_overflowed || integer < minimum || integer > maximum) {
    throw_mismatch(fmt::format("an integer from {} to {}", minimum, maximum));
  }
  return integer;
}

std::uint32_t JsonField::get_index(std::size_t count) const {
  return static_cast<std::uint32_t>(get_integer(0, static_cast<std::int64_t>(count) - 1));
}

double JsonField::get_number(double maximum, std::optional<double> fallback) const {
  if (!is_present() && fallback) return *fallback;
  if (!is_present() || !value_->is_number() || value_->get<double>() < 0 || value_->get<double>() > maximum) {
    throw_mismatch(fmt::format("a number from 0 to {}", maximum));
  }
  return value_->get<double>();
}

Duration JsonField::get_duration(std::optional<Duration> fallback) const {
  if (!is_present() && fallback) return *fallback;
  return std::chrono::round<Duration>(std::chrono::duration<double>(get_number(kMaxSeconds)));
}

Duration JsonField::get_signed_duration() const {
  if (!is_present() || !value_->is_number() || std::abs(value_->get<double>()) > kMaxSeconds) {
    throw_mismatch(fmt::format("a number from -{0} to {0}", kMaxSeconds));
  }
  return std::chrono::round<Duration>(std::chrono::duration<double>(value_->get<double>()));
}

std::string JsonField::get_string(const char* fallback) const {
  if (!is_present() && fallback != nullptr) return fallback;
  if (!is_present() || !value_->is_string()) throw_mismatch("a string");
  return value_->get<std::string>();
}

std::vector<JsonField> JsonField::get_elements(std::size_t max_count) const {
  if (!is_present()) return {};
  if (!value_->is_array()) throw_mismatch("an array");
  if (value_->size() > max_count) {
    throw_error(fmt::format("has {} elements; the limit is {}", value_->size(), max_count));
  }
  std::vector<JsonField> elements;
  elements.reserve(value_->size());
  for (const auto& element : *value_) {
    elements.push_back({&element, fmt::format("{}[{}]", path_, elements.size())});
  }
  return elements;
}

void JsonField::require_presence() const {
  if (!is_present()) throw_error("is missing");
}

void JsonField::throw_error(std::string_view problem) const {
  throw InputError(fmt::format("{}: {}", path_.empty() ? "top level" : path_, problem));
}

void JsonField::throw_mismatch(std::string_view expected) const {
  require_presence();
  const auto actual = value_->dump(-1, ' ', /*ensure_ascii=*/true).substr(0, kMaxQuotedLength);
  throw_error(fmt::format("expected {}, got {}", expected, actual));
}

}  // namespace vento

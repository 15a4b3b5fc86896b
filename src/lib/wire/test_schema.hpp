// Compares docs/wire.proto with the codec, by decoding sample messages with protoc. Only tests include it.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <boost/core/demangle.hpp>
#include <cstdio>
#include <fstream>
#include <regex>
#include <set>

#include "wire/codec.hpp"

namespace vento {

class WireSchemaTest : public testing::Test {
 protected:
  using Names = std::set<std::string>;

  /// Checks each type, or its element type, and every message that it contains.
  template <typename... Types>
  void check_types() {
    (check_type<Types>(), ...);
  }

  /// Returns the first group of each match of `pattern`.
  static Names find_matches(const std::string& text, const char* pattern) {
    const std::regex expression(pattern, std::regex::ECMAScript | std::regex::multiline);
    return {std::sregex_token_iterator(text.begin(), text.end(), expression, 1), {}};
  }

  /// Returns the names of the fields that protoc finds in `bytes` with their declared number and wire type.
  static Names decode_field_names(const std::string& message_name, ByteSpan bytes) {
    const std::string path = fmt::format("{}wire-schema-{}", testing::TempDir(), getpid());
    std::ofstream(path) << std::string(bytes.begin(), bytes.end());
    const std::string command =
        fmt::format("protoc -I '{0}' --decode=vento.{1} wire.proto <'{2}' >'{2}.text'",
                    VENTO_SCHEMA_DIRECTORY, message_name, path);
    FILE* process = popen(command.c_str(), "w");
    EXPECT_TRUE(process != nullptr && pclose(process) == 0) << command;
    const std::string text = read_file(path + ".text");
    unlink(path.c_str());
    unlink((path + ".text").c_str());
    return find_matches(text, R"(^([a-z]\w*)[: ])");
  }

  /// Returns the first group of each match of `pattern` in the declaration of the message.
  Names find_in_declaration(const std::string& message_name, const char* pattern) {
    const std::size_t start = schema_.find("\nmessage " + message_name + " {");
    if (start == std::string::npos) return {};
    return find_matches(schema_.substr(start, schema_.find("\n}", start) - start), pattern);
  }

  /// Returns the declared messages that check_types has not seen.
  Names list_unchecked_messages() {
    Names names = find_matches(schema_, R"(^message (\w+))");
    for (const std::string& name : checked_messages_) names.erase(name);
    return names;
  }

 private:
  static std::string read_file(const std::string& path) {
    std::ostringstream text;
    text << std::ifstream(path).rdbuf();
    return text.str();
  }

  template <typename T>
  static void fill_field(T& field, std::uint64_t value) {
    if constexpr (codec::Record<T>) {
      std::apply([&](auto&... members) { (fill_field(members, value), ...); }, field.tie_fields());
    } else if constexpr (codec::Scalar<T>) {
      field = static_cast<T>(sizeof(T) == sizeof(value) ? value : 1);
    } else if constexpr (std::is_same_v<T, Duration> || std::is_same_v<T, Instant>) {
      field += 1us;
    } else if constexpr (std::is_same_v<T, std::string>) {
      field = "a";
    } else if constexpr (requires { field.has_value(); }) {
      fill_field(field.emplace(), value);
    } else if constexpr (requires { field.emplace_back(); }) {
      fill_field(field.emplace_back(), value);
    }
  }

  template <typename T>
  void check_type() {
    if constexpr (codec::Record<T>) {
      const std::string type_name = boost::core::demangle(typeid(T).name());
      const std::string name = type_name.substr(type_name.rfind(':') + 1);
      if (!checked_messages_.insert(name).second) return;
      // The wire type of a 64-bit field depends on its value, so one of the two samples must match.
      std::array<T, 2> samples{};
      fill_field(samples[0], 1);
      fill_field(samples[1], UINT64_MAX);
      check_message(name, T::kFieldNames, {encode_message(samples[0]), encode_message(samples[1])});
      [this]<typename... Fields>(std::tuple<Fields&...>) {
        this->check_types<Fields...>();
      }(samples[0].tie_fields());
    } else if constexpr (requires { typename T::value_type; }) {
      check_type<typename T::value_type>();
    }
  }

  void check_message(const std::string& name, std::string members, const std::vector<Bytes>& samples) {
    std::ranges::replace(members, '.', '_');
    std::ranges::replace(members, ',', ' ');
    std::istringstream stream(members);
    Names expected_declarations;
    Names expected_names;
    for (std::string member; stream >> member;) {
      const bool is_reserved = member == "kReservedField";
      const std::size_t number = expected_declarations.size() + 1;
      expected_declarations.insert(fmt::format("{} {}", is_reserved ? "reserved" : member + " =", number));
      if (!is_reserved) expected_names.insert(member);
    }
    EXPECT_EQ(find_in_declaration(name, R"(^  (?:\w+ )*(\w+ = \d+|reserved \d+);)"), expected_declarations)
        << name;
    Names decoded_names;
    for (const Bytes& sample : samples) decoded_names.merge(decode_field_names(name, sample));
    EXPECT_EQ(decoded_names, expected_names) << name;
  }

  std::string schema_ = read_file(VENTO_SCHEMA_DIRECTORY "/wire.proto");
  Names checked_messages_;
};

}  // namespace vento

// Protocol Buffers encoding of plain structs. A struct lists its members with VENTO_FIELDS, and the n-th
// member is field number n, so members may be appended but never reordered. Unknown fields are skipped. A
// struct with an is_valid() member is malformed if that returns false after decoding.
#pragma once

#include <algorithm>
#include <array>
#include <limits>
#include <optional>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <string>
#include <tuple>

#include "base/types.hpp"

#define VENTO_FIELDS(...)                                                   \
  [[maybe_unused]] static constexpr const char* kFieldNames = #__VA_ARGS__; \
  auto tie_fields() { return std::tie(__VA_ARGS__); }                       \
  [[nodiscard]] auto tie_fields() const { return std::tie(__VA_ARGS__); }

namespace vento {

struct ReservedField {};
/// Takes the number of a removed member in VENTO_FIELDS.
inline constexpr ReservedField kReservedField;

namespace codec {

template <typename T>
concept Record = requires(T record) {
  record.tie_fields();
};
template <typename T>
concept Scalar = std::is_unsigned_v<T> || std::is_enum_v<T>;

using protozero::pbf_reader;
using protozero::pbf_wire_type;
using protozero::pbf_writer;
using Tag = protozero::pbf_tag_type;

/// Larger times are malformed, so that arithmetic on a decoded time cannot overflow.
inline constexpr std::uint64_t kMaxMicroseconds = 1ULL << 56;

inline constexpr std::size_t kInitialBufferSize = 256;

template <Record T>
void write_fields(pbf_writer& writer, const T& record);
template <Record T>
void read_fields(pbf_reader reader, T& record);

inline void require(bool condition) {
  if (!condition) throw protozero::exception();
}

inline void write_field(pbf_writer& /*writer*/, Tag /*tag*/, ReservedField /*field*/) {}
template <Scalar T>
void write_field(pbf_writer& writer, Tag tag, T field) {
  const auto value = static_cast<std::uint64_t>(field);
  if (value >> 56 != 0) {
    writer.add_fixed64(tag, value);
  } else if (value != 0) {
    writer.add_uint64(tag, value);
  }
}
inline void write_field(pbf_writer& writer, Tag tag, Duration field) {
  write_field(writer, tag, static_cast<std::uint64_t>(std::max(field, Duration::zero()).count()));
}
inline void write_field(pbf_writer& writer, Tag tag, Instant field) {
  write_field(writer, tag, field.time_since_epoch());
}
inline void write_field(pbf_writer& writer, Tag tag, ByteSpan field) {
  if (!field.empty()) writer.add_bytes(tag, reinterpret_cast<const char*>(field.data()), field.size());
}
inline void write_field(pbf_writer& writer, Tag tag, const std::string& field) {
  if (!field.empty()) writer.add_string(tag, field);
}
inline void write_field(pbf_writer& writer, Tag tag, const std::vector<std::uint32_t>& field) {
  writer.add_packed_uint32(tag, field.begin(), field.end());
}
inline void write_field(pbf_writer& writer, Tag tag, const std::vector<std::uint64_t>& field) {
  writer.add_packed_fixed64(tag, field.begin(), field.end());
}
template <Record T>
void write_field(pbf_writer& writer, Tag tag, const T& field) {
  // A nested pbf_writer would omit a record whose members are all zero.
  std::string buffer;
  buffer.reserve(codec::kInitialBufferSize);
  pbf_writer nested(buffer);
  write_fields(nested, field);
  writer.add_message(tag, buffer);
}
template <Record T>
void write_field(pbf_writer& writer, Tag tag, const std::vector<T>& field) {
  for (const T& element : field) write_field(writer, tag, element);
}
template <typename T>
void write_field(pbf_writer& writer, Tag tag, const std::optional<T>& field) {
  if (field) write_field(writer, tag, *field);
}

inline protozero::data_view read_view(pbf_reader& reader) {
  require(reader.wire_type() == pbf_wire_type::length_delimited);
  return reader.get_view();
}
inline void read_field(pbf_reader& reader, ReservedField /*field*/) { reader.skip(); }
template <Scalar T>
void read_field(pbf_reader& reader, T& field) {
  const bool is_fixed = reader.wire_type() == pbf_wire_type::fixed64;
  require(is_fixed || reader.wire_type() == pbf_wire_type::varint);
  const std::uint64_t value = is_fixed ? reader.get_fixed64() : reader.get_uint64();
  field = static_cast<T>(value);
  require(static_cast<std::uint64_t>(field) == value);
}
inline void read_field(pbf_reader& reader, Duration& field) {
  std::uint64_t microseconds = 0;
  read_field(reader, microseconds);
  require(microseconds < kMaxMicroseconds);
  field = Duration(microseconds);
}
inline void read_field(pbf_reader& reader, Instant& field) {
  Duration elapsed{};
  read_field(reader, elapsed);
  field = Instant(elapsed);
}
inline void read_field(pbf_reader& reader, Bytes& field) {
  const auto view = read_view(reader);
  field.assign(view.data(), view.data() + view.size());
}
inline void read_field(pbf_reader& reader, std::string& field) { field = read_view(reader).to_string(); }
template <std::size_t Size>
void read_field(pbf_reader& reader, std::array<std::uint8_t, Size>& field) {
  const auto view = read_view(reader);
  require(view.size() == Size);
  std::copy_n(view.data(), Size, field.begin());
}
inline void read_field(pbf_reader& reader, std::vector<std::uint32_t>& field) {
  require(reader.wire_type() == pbf_wire_type::length_delimited);
  std::ranges::copy(reader.get_packed_uint32(), std::back_inserter(field));
}
inline void read_field(pbf_reader& reader, std::vector<std::uint64_t>& field) {
  require(reader.wire_type() == pbf_wire_type::length_delimited);
  const auto range = reader.get_packed_fixed64();
  // The receiver of a path prepends the sender.
  field.reserve(range.size() + 1);
  field.assign(range.begin(), range.end());
}
template <Record T>
void read_field(pbf_reader& reader, T& field) {
  read_fields(pbf_reader(read_view(reader)), field);
}
template <Record T>
void read_field(pbf_reader& reader, std::vector<T>& field) {
  read_field(reader, field.emplace_back());
}
template <typename T>
void read_field(pbf_reader& reader, std::optional<T>& field) {
  read_field(reader, field.emplace());
}

template <Record T>
void write_fields(pbf_writer& writer, const T& record) {
  Tag tag = 0;
  std::apply([&](const auto&... fields) { (write_field(writer, ++tag, fields), ...); }, record.tie_fields());
}

template <Record T>
void read_fields(pbf_reader reader, T& record) {
  while (reader.next()) {
    Tag tag = 0;
    const bool is_known = std::apply(
        [&](auto&... fields) {
          return ((++tag == reader.tag() && (read_field(reader, fields), true)) || ...);
        },
        record.tie_fields());
    if (!is_known) reader.skip();
  }
  if constexpr (requires { record.is_valid(); }) require(record.is_valid());
}

}  // namespace codec

template <codec::Record T>
Bytes encode_message(const T& message) {
  std::string buffer;
  buffer.reserve(codec::kInitialBufferSize);
  protozero::pbf_writer writer(buffer);
  codec::write_fields(writer, message);
  return {buffer.begin(), buffer.end()};
}

/// Returns no value if `bytes` is malformed.
template <codec::Record T>
std::optional<T> decode_message(ByteSpan bytes) {
  try {
    T message;
    codec::read_fields({reinterpret_cast<const char*>(bytes.data()), bytes.size()}, message);
    return message;
  } catch (const protozero::exception&) {
    return std::nullopt;
  }
}

}  // namespace vento

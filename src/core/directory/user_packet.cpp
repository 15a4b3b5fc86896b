#include "directory/user_packet.hpp"

namespace vento {
namespace {

constexpr std::size_t kLengthOffset = 4;
constexpr std::size_t kNextHeaderOffset = 6;
constexpr std::size_t kSourceOffset = 8;
constexpr std::size_t kDestinationOffset = 24;
constexpr std::size_t kHeaderSize = 40;
constexpr std::size_t kIcmpHeaderSize = 8;
constexpr std::size_t kMinimumMtu = 1280;
constexpr std::uint8_t kIcmpProtocol = 58;
constexpr std::uint8_t kDestinationUnreachable = 1;
constexpr std::uint8_t kNoRouteCode = 0;
constexpr std::uint8_t kAddressUnreachable = 3;
constexpr std::uint8_t kFirstInformationalType = 128;

Ipv6Address read_address(ByteSpan packet, std::size_t offset) {
  Ipv6Address address{};
  std::ranges::copy(packet.subspan(offset, address.size()), address.begin());
  return address;
}

void write_uint16(Bytes& packet, std::size_t offset, std::size_t value) {
  packet[offset] = static_cast<std::uint8_t>(value >> 8);
  packet[offset + 1] = static_cast<std::uint8_t>(value);
}

}  // namespace

std::optional<StableId> parse_destination(ByteSpan packet) {
  if (packet.size() < kHeaderSize || packet[0] >> 4 != 6) return std::nullopt;
  return parse_stable_id(read_address(packet, kDestinationOffset));
}

Ipv6Address parse_source(ByteSpan packet) { return read_address(packet, kSourceOffset); }

bool is_tcp_data_segment(ByteSpan packet) {
  constexpr std::uint8_t kTcpProtocol = 6;
  constexpr std::size_t kIpv4HeaderSize = 20;
  constexpr std::size_t kIpv4LengthOffset = 2;
  constexpr std::size_t kIpv4ProtocolOffset = 9;
  constexpr std::size_t kDataOffsetIndex = 12;
  constexpr std::size_t kFlagsIndex = 13;
  constexpr std::uint8_t kSynFlag = 2;
  const bool is_ipv4 = !packet.empty() && packet[0] == kIpv4VersionAndLength;
  const std::size_t header_size = is_ipv4 ? kIpv4HeaderSize : kHeaderSize;
  if (packet.size() < header_size + kMinTcpHeaderSize || (!is_ipv4 && packet[0] >> 4 != 6)) return false;
  const ByteSpan length = packet.subspan(is_ipv4 ? kIpv4LengthOffset : kLengthOffset);
  // The length field of IPv4 includes the header.
  const int payload_size = (length[0] << 8 | length[1]) - (is_ipv4 ? int{kIpv4HeaderSize} : 0);
  const ByteSpan segment = packet.subspan(header_size);
  return packet[is_ipv4 ? kIpv4ProtocolOffset : kNextHeaderOffset] == kTcpProtocol &&
         (segment[kFlagsIndex] & kSynFlag) == 0 && payload_size > 4 * (segment[kDataOffsetIndex] >> 4);
}

Bytes make_unreachable_error(const Ipv6Address& sender, ByteSpan packet) {
  const Ipv6Address source = read_address(packet, kSourceOffset);
  const bool is_error = packet[kNextHeaderOffset] == kIcmpProtocol &&
                        (packet.size() == kHeaderSize || packet[kHeaderSize] < kFirstInformationalType);
  if (is_error || source == Ipv6Address{} || source[0] == 0xff) return {};

  const ByteSpan quote = packet.first(std::min(packet.size(), kMinimumMtu - kHeaderSize - kIcmpHeaderSize));
  const std::size_t payload_size = kIcmpHeaderSize + quote.size();
  Bytes error{0x60, 0, 0, 0, 0, 0, kIcmpProtocol, 255};
  error.resize(kHeaderSize + payload_size);
  write_uint16(error, kLengthOffset, payload_size);
  std::ranges::copy(sender, &error[kSourceOffset]);
  std::ranges::copy(source, &error[kDestinationOffset]);
  error[kHeaderSize] = kDestinationUnreachable;
  error[kHeaderSize + 1] = is_tcp_data_segment(packet) ? kNoRouteCode : kAddressUnreachable;
  std::ranges::copy(quote, &error[kHeaderSize + kIcmpHeaderSize]);

  std::size_t sum = payload_size + kIcmpProtocol;
  for (std::size_t index = kSourceOffset; index < error.size(); ++index)
    sum += std::size_t{error[index]} << (index % 2 == 0 ? 8 : 0);
  while (sum >> 16 != 0) sum = (sum & 0xffff) + (sum >> 16);
  write_uint16(error, kHeaderSize + 2, ~sum);
  return error;
}

}  // namespace vento

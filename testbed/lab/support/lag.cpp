#include "support/lag.hpp"

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <cstring>
#include <optional>

#include "support/system.hpp"

namespace vento::lab {
namespace {

std::optional<LagField> find_lag_field(std::span<const std::uint8_t> packet) {
  LagField field;
  if (packet.size() < sizeof field) return std::nullopt;
  std::memcpy(&field, packet.last(sizeof field).data(), sizeof field);
  return field.tick_count + field.complement == UINT16_MAX ? std::optional(field) : std::nullopt;
}

}  // namespace

double read_lag_s(std::span<const std::uint8_t> packet) {
  return find_lag_field(packet).value_or(LagField{}).tick_count * kLagResolutionS;
}

void write_lag_s(std::span<std::uint8_t> packet, double lag_s) {
  const LagField field = create_lag_field(lag_s);
  if (find_lag_field(packet)) std::memcpy(packet.last(sizeof field).data(), &field, sizeof field);
}

LagField create_lag_field(double lag_s) {
  const auto tick_count = std::lround(std::clamp(lag_s, 0.0, kMaxLagS) / kLagResolutionS);
  return {static_cast<std::uint16_t>(tick_count), static_cast<std::uint16_t>(UINT16_MAX - tick_count)};
}

void enable_arrival_timestamps(int socket) {
  const int enabled = 1;
  check_result(setsockopt(socket, SOL_SOCKET, SO_TIMESTAMPNS, &enabled, sizeof enabled), "SO_TIMESTAMPNS");
}

Reception receive_packet(int socket, std::span<std::uint8_t> buffer) {
  using namespace std::chrono_literals;
  Reception reception;
  timespec arrival{};
  iovec part{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof arrival)> control{};
  msghdr message{.msg_name = &reception.source,
                 .msg_namelen = sizeof reception.source,
                 .msg_iov = &part,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const auto size = recvmsg(socket, &message, MSG_DONTWAIT);
  if (size < 0 && errno == EAGAIN) return {};
  reception.bytes = buffer.first(check_result(size, "receive a packet"));
  reception.source_size = message.msg_namelen;
  std::memcpy(&arrival, &control[CMSG_LEN(0)], sizeof arrival);
  const std::chrono::duration<double> wait =
      std::chrono::system_clock::now().time_since_epoch() - (arrival.tv_sec * 1s + arrival.tv_nsec * 1ns);
  reception.wait_s = std::max(0.0, wait.count());
  return reception;
}

}  // namespace vento::lab

// The replay filter for the hellos of one adjacency, which have no session ID or packet number.
#pragma once

#include "link/packet.hpp"

namespace vento::link_detail {

class HelloFilter {
 public:
  /// `timestamp` is that of the packet that opened the session.
  HelloFilter(Instant now, std::uint32_t timestamp) : accepted_at_(now), timestamp_(timestamp - 1) {}

  /// Returns true if `hello` was sent after every hello for which this returned true.
  bool accept_hello(Instant now, const HandshakeFields& hello) {
    // Version 0.2.0 sends the index modulo 256, so only the timestamp orders its hellos.
    if (index_ > UINT8_MAX) {
      if (static_cast<std::int32_t>(hello.hello_index - index_) <= 0) return false;
    } else if (now - accepted_at_ < kTimestampLifetime) {
      const Duration advance(hello.timestamp - timestamp_);
      if (advance == 0s || advance > 2 * kTimestampLifetime) return false;
    }
    accepted_at_ = now;
    timestamp_ = hello.timestamp;
    index_ = hello.hello_index;
    return true;
  }

 private:
  /// Timestamps wrap after 71 min, so they are compared only with a recent one.
  static constexpr Duration kTimestampLifetime = 1min;

  Instant accepted_at_;
  std::uint32_t timestamp_;
  std::uint32_t index_ = 0;
};

}  // namespace vento::link_detail

// The replay filter for the hellos of one adjacency, which have no session ID or packet number.
#pragma once

#include "link/packet.hpp"

namespace vento::link_detail {

class HelloFilter {
 public:
  /// `timestamp` is that of the packet that opened the session.
  HelloFilter(Instant now, std::uint32_t timestamp) : opened_at_(now), timestamp_(timestamp) {}

  /// Returns true if `hello` was sent after every hello for which this returned true.
  bool accept_hello(Instant now, const HandshakeFields& hello) {
    if (index_) {
      if (static_cast<std::int32_t>(hello.hello_index - *index_) <= 0) return false;
    } else if (now - opened_at_ < kTimestampLifetime) {
      if (Duration(hello.timestamp - timestamp_) >= 2 * kTimestampLifetime) return false;
    }
    index_ = hello.hello_index;
    return true;
  }

 private:
  /// Timestamps wrap after 71 min, so they are compared only with a recent one.
  static constexpr Duration kTimestampLifetime = 1min;

  Instant opened_at_;
  std::uint32_t timestamp_;
  std::optional<std::uint32_t> index_;
};

}  // namespace vento::link_detail

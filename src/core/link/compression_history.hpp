// Deflate compression of the messages of one ordered stream.
//
// Messages consist mostly of 64-bit IDs that earlier messages also had. Each is a raw deflate stream whose
// dictionary is the end of the previous compressed messages, so no other state outlives a call.
#pragma once

#include "link/link_types.hpp"

namespace vento::link_detail {

/// The sender and the receiver each have one, and pass it the same messages in the same order.
class CompressionHistory {
 public:
  /// The result is up to 1% plus 5 bytes larger than `message`.
  Bytes compress_message(ByteSpan message);
  /// Returns no value if `data` is malformed or expands to more than kMaxMessageSize.
  std::optional<Bytes> decompress_message(ByteSpan data);

 private:
  void append_message(ByteSpan message);

  Bytes dictionary_;
};

}  // namespace vento::link_detail

#include "link/compression_history.hpp"

#include <zlib.h>

#include <algorithm>
#include <memory>
#include <new>
#include <utility>

namespace vento::link_detail {
namespace {

constexpr int kWindowBits = 12;
constexpr std::size_t kDictionarySize = std::size_t{1} << kWindowBits;
constexpr int kMemoryLevel = 4;

using StreamGuard = std::unique_ptr<z_stream, int (*)(z_stream*)>;

void set_buffers(z_stream& stream, ByteSpan input, Bytes& output) {
  stream.next_in = input.data();
  stream.avail_in = static_cast<uInt>(input.size());
  stream.next_out = output.data();
  stream.avail_out = static_cast<uInt>(output.size());
}

}  // namespace

Bytes CompressionHistory::compress_message(ByteSpan message) {
  z_stream stream{};
  if (deflateInit2(&stream, Z_DEFAULT_COMPRESSION, Z_DEFLATED, -kWindowBits, kMemoryLevel,
                   Z_DEFAULT_STRATEGY) != Z_OK) {
    throw std::bad_alloc();
  }
  const StreamGuard guard(&stream, deflateEnd);
  if (!dictionary_.empty()) {
    deflateSetDictionary(&stream, dictionary_.data(), static_cast<uInt>(dictionary_.size()));
  }
  Bytes data(deflateBound(&stream, message.size()) + 1);
  set_buffers(stream, message, data);
  deflate(&stream, Z_FINISH);
  data.resize(stream.total_out);
  append_message(message);
  return data;
}

std::optional<Bytes> CompressionHistory::decompress_message(ByteSpan data) {
  z_stream stream{};
  if (inflateInit2(&stream, -kWindowBits) != Z_OK) {
    throw std::bad_alloc();
  }
  const StreamGuard guard(&stream, inflateEnd);
  if (!dictionary_.empty()) {
    inflateSetDictionary(&stream, dictionary_.data(), static_cast<uInt>(dictionary_.size()));
  }
  Bytes message;
  int status = Z_OK;
  while (status == Z_OK && message.size() <= kMaxMessageSize) {
    Bytes chunk(kMaxPacketSize);
    set_buffers(stream, data.subspan(stream.total_in), chunk);
    status = inflate(&stream, Z_NO_FLUSH);
    message.insert(message.end(), chunk.begin(), chunk.end() - stream.avail_out);
  }
  if (status != Z_STREAM_END || stream.avail_in != 0 || message.size() > kMaxMessageSize) {
    return std::nullopt;
  }
  append_message(message);
  return message;
}

void CompressionHistory::append_message(ByteSpan message) {
  const ByteSpan suffix = message.last(std::min(message.size(), kDictionarySize));
  const auto kept_size =
      static_cast<std::ptrdiff_t>(std::min(dictionary_.size(), kDictionarySize - suffix.size()));
  dictionary_.erase(dictionary_.begin(), dictionary_.end() - kept_size);
  dictionary_.reserve(dictionary_.size() + suffix.size());
  dictionary_.insert(dictionary_.end(), suffix.begin(), suffix.end());
}

}  // namespace vento::link_detail

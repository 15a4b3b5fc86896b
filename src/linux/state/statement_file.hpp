// Keeps the statements of a TrustStore in STATE-DIR/revocations, one per line:
//
//   BASE64 STATEMENT-ID
//
// The ID is a checksum, so a start verifies no signature, and a damaged line costs only its own statement.
#pragma once

#include <string>

#include "base/rate_limiter.hpp"
#include "trust/trust_store.hpp"

namespace vento {

std::string encode_statements(const TrustStore& store);
/// Adds the intact lines of `text` to `store`.
void restore_statements(std::string_view text, TrustStore& store);

class StatementFile {
 public:
  /// Reads the file into `store`, which must outlive this.
  StatementFile(Instant now, const std::string& directory, TrustStore& store);

  /// Writes the changes of the store if that is due.
  void poll(Instant now);
  [[nodiscard]] Instant get_next_deadline() const { return write_at_; }
  /// Adds what the file has to the store, and then writes the store if they differ. An unreadable file stays.
  void flush_statements();
  /// Describes the last read or write if it has failed.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  std::string path_;
  TrustStore& store_;
  std::uint64_t saved_version_ = 0;
  Instant write_at_ = kNever;
  RateLimiter write_limiter_;
  std::string error_;
};

}  // namespace vento

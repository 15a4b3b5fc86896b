#include "state/statement_file.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "config/key_text.hpp"
#include "os/files.hpp"

namespace vento {
namespace {

/// Exceeds the file of a full store.
constexpr std::size_t kMaxStatementFileSize = 8 << 20;
/// The lists of a transfer share few writes, and a failed write is repeated.
constexpr Duration kStatementWriteInterval = 2s;

std::string format_line(ByteSpan bytes) {
  return fmt::format("{} {:016x}", encode_base64(bytes), derive_statement_id(bytes));
}

}  // namespace

std::string encode_statements(const TrustStore& store) {
  std::string text;
  for (const auto& [id, statement] : store.get_statements()) text += format_line(statement.bytes) + '\n';
  return text;
}

void restore_statements(std::string_view text, TrustStore& store) {
  for (const auto& [number, line] : list_content_lines(text)) {
    const std::optional<Bytes> bytes = decode_base64(line.substr(0, line.find(' ')));
    if (!bytes || format_line(*bytes) != line) continue;
    if (std::optional<Statement> statement = parse_statement(*bytes))
      store.restore_statement(std::move(*statement));
  }
}

StatementFile::StatementFile(Instant now, const std::string& directory, TrustStore& store)
    : path_(directory + "/revocations"), store_(store), write_limiter_(kStatementWriteInterval, 4) {
  flush_statements();
  poll(now);
}

void StatementFile::poll(Instant now) {
  const auto is_saved = [this] { return error_.empty() && store_.get_version() == saved_version_; };
  if (!is_saved() && write_limiter_.take_token(now)) flush_statements();
  write_at_ = is_saved() ? kNever : write_limiter_.get_next_token_time();
}

void StatementFile::flush_statements() {
  try {
    const bool is_missing = access(path_.c_str(), F_OK) < 0 && errno == ENOENT;
    const std::string stored_text = is_missing ? "" : read_file_prefix(path_, kMaxStatementFileSize);
    restore_statements(stored_text, store_);
    if (const std::string text = encode_statements(store_); text != stored_text) {
      create_parent_directories(path_);
      replace_file(path_, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
    }
    saved_version_ = store_.get_version();
    error_.clear();
  } catch (const std::system_error& error) {
    error_ = std::string("cannot store the revocations: ") + error.what();
  }
}

}  // namespace vento

#include "trust/trust_store.hpp"

#include <sodium.h>

#include <algorithm>

namespace vento {
namespace {

bool replaces_list(const Statement& list, const Statement& other) {
  return !other.is_certificate() && list.authority == other.authority &&
         std::ranges::includes(list.revoked_ids, other.revoked_ids);
}

/// The IDs are hashes of signed statements, so nobody without an authority's key can choose a sum.
std::uint64_t get_digest_term(StatementId id) { return id << 1U; }

}  // namespace

StatementId derive_statement_id(ByteSpan bytes) {
  std::array<std::uint8_t, crypto_generichash_BYTES_MIN> hash{};
  crypto_generichash(hash.data(), hash.size(), bytes.data(), bytes.size(), nullptr, 0);
  return boost::endian::load_big_u64(hash.data());
}

void TrustStore::set_authorities(std::vector<PublicKey> authorities) {
  if (authorities == authorities_) return;
  authorities_ = std::move(authorities);
  revoked_ids_.clear();
  certificate_ids_.clear();
  inventory_.clear();
  digest_ = 1;
  for (const auto& [id, statement] : statements_) index_statement(id, statement);
  record_change();
}

TrustStore::Result TrustStore::add_statement(ByteSpan bytes) {
  std::optional<Statement> statement = parse_statement(bytes);
  if (!statement) return Result::kInvalid;
  if (!is_trusted(statement->authority)) return Result::kForeign;
  const StatementId id = derive_statement_id(bytes);
  if (const Result result = check_statement(id, *statement); result != Result::kAdded) return result;
  if (!statement->has_valid_signature()) return Result::kInvalid;
  insert_statement(id, std::move(*statement));
  return Result::kAdded;
}

void TrustStore::restore_statement(Statement statement) {
  const StatementId id = derive_statement_id(statement.bytes);
  if (check_statement(id, statement) == Result::kAdded) insert_statement(id, std::move(statement));
}

TrustStore::Result TrustStore::check_statement(StatementId id, const Statement& statement) const {
  if (statements_.contains(id) ||
      (statement.is_certificate() &&
       (statement.prefixes.empty() || is_revoked(derive_key_id(statement.public_key)))))
    return Result::kRedundant;
  std::size_t count = 0;
  for (const auto& [other_id, other] : statements_) {
    if (other.kind != statement.kind || other.authority != statement.authority) continue;
    if (replaces_list(other, statement)) return Result::kRedundant;
    if (!replaces_list(statement, other)) ++count;
  }
  return count < kMaxStatementCount ? Result::kAdded : Result::kFull;
}

void TrustStore::insert_statement(StatementId id, Statement statement) {
  std::erase_if(statements_, [&](const auto& entry) {
    if (!replaces_list(statement, entry.second)) return false;
    unindex_statement(entry.first);
    return true;
  });
  index_statement(id, statement);
  statements_.emplace(id, std::move(statement));
  record_change();
}

void TrustStore::index_statement(StatementId id, const Statement& statement) {
  if (!is_trusted(statement.authority)) return;
  inventory_.insert(std::ranges::lower_bound(inventory_, id), id);
  digest_ += get_digest_term(id);
  if (statement.is_certificate()) {
    certificate_ids_.emplace(derive_key_id(statement.public_key), id);
    return;
  }
  std::vector<NodeId> ids;
  ids.reserve(revoked_ids_.size() + statement.revoked_ids.size());
  std::ranges::set_union(revoked_ids_, statement.revoked_ids, std::back_inserter(ids));
  revoked_ids_ = std::move(ids);
}

void TrustStore::unindex_statement(StatementId id) {
  if (std::erase(inventory_, id) != 0) digest_ -= get_digest_term(id);
}

void TrustStore::record_change() {
  std::erase_if(certificate_ids_, [this](const auto& entry) {
    if (!is_revoked(entry.first)) return false;
    unindex_statement(entry.second);
    statements_.erase(entry.second);
    return true;
  });
  ++version_;
  if (observer_) observer_();
}

std::vector<Statement> TrustStore::list_statements() const {
  std::vector<Statement> statements;
  statements.reserve(statements_.size());
  for (const auto& [id, statement] : statements_) statements.push_back(statement);
  return statements;
}

bool TrustStore::is_trusted(const PublicKey& authority) const {
  return std::ranges::count(authorities_, authority) != 0;
}

bool TrustStore::is_revoked(NodeId id) const { return std::ranges::binary_search(revoked_ids_, id); }

bool TrustStore::is_stable_id_revoked(std::uint64_t stable_id) const {
  const auto found = std::ranges::lower_bound(revoked_ids_, stable_id << 8U);
  return found != revoked_ids_.end() && *found >> 8U == stable_id;
}

const Statement* TrustStore::find_revocation(NodeId id) const {
  for (const auto& [statement_id, list] : statements_) {
    if (std::ranges::binary_search(list.revoked_ids, id) && is_trusted(list.authority)) return &list;
  }
  return nullptr;
}

std::optional<bool> TrustStore::allows_announcement(std::uint64_t stable_id, const Ipv6Prefix& prefix) const {
  std::optional<bool> is_allowed;
  for (auto entry = certificate_ids_.lower_bound(stable_id << 8U);
       entry != certificate_ids_.end() && entry->first >> 8U == stable_id; ++entry)
    is_allowed = is_allowed.value_or(false) || statements_.at(entry->second).allows_prefix(prefix);
  return is_allowed;
}

}  // namespace vento

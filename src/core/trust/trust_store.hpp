// The authorities that a router trusts, and the statements of theirs that every router needs: the revocation
// lists, and the certificates that allow an announcement.
//
// The content depends only on which statements were added, and not on their order. A list is dropped if
// another one of its authority includes it, and a certificate if its key is revoked.
#pragma once

#include <functional>
#include <map>

#include "trust/statement.hpp"

namespace vento {

/// The first 64 bits of the hash of a statement.
using StatementId = std::uint64_t;
StatementId derive_statement_id(ByteSpan bytes);

inline constexpr std::size_t kMaxAuthorityCount = 8;
/// For each authority and each kind of statement.
inline constexpr std::size_t kMaxStatementCount = 256;

class TrustStore {
 public:
  enum class Result : std::uint8_t {
    kAdded,
    /// The store has it, or it would add nothing.
    kRedundant,
    kForeign,
    kInvalid,
    kFull,
  };

  /// `observer` is called after each change, and must not make one.
  void set_observer(std::function<void()> observer) { observer_ = std::move(observer); }
  /// The statements of other authorities stay stored, and have no effect.
  void set_authorities(std::vector<PublicKey> authorities);
  /// Verifies the signature only of a statement that would be added.
  Result add_statement(ByteSpan bytes);
  /// Adds a statement that this router has verified before, whatever its authority.
  void restore_statement(Statement statement);

  [[nodiscard]] bool has_authorities() const { return !authorities_.empty(); }
  [[nodiscard]] bool is_trusted(const PublicKey& authority) const;
  [[nodiscard]] bool is_revoked(NodeId id) const;
  /// `stable_id` is the first 56 bits of a node ID.
  [[nodiscard]] bool is_stable_id_revoked(std::uint64_t stable_id) const;
  /// Returns a list that revokes `id`, or null.
  [[nodiscard]] const Statement* find_revocation(NodeId id) const;
  /// Returns no value if the store has no certificate of the router `stable_id`.
  [[nodiscard]] std::optional<bool> allows_announcement(std::uint64_t stable_id,
                                                        const Ipv6Prefix& prefix) const;

  /// In ascending order.
  [[nodiscard]] const std::vector<NodeId>& get_revoked_ids() const { return revoked_ids_; }
  /// The IDs of the statements of trusted authorities, in ascending order.
  [[nodiscard]] const std::vector<StatementId>& get_inventory() const { return inventory_; }
  /// Equal for equal inventories, and never 0.
  [[nodiscard]] std::uint64_t get_digest() const { return digest_; }
  /// Includes those of other authorities.
  [[nodiscard]] const std::map<StatementId, Statement>& get_statements() const { return statements_; }
  [[nodiscard]] std::vector<Statement> list_statements() const;
  /// Changes with the authorities and the statements.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }

 private:
  [[nodiscard]] Result check_statement(StatementId id, const Statement& statement) const;
  void insert_statement(StatementId id, Statement statement);
  /// Adds `statement` to the members that follow from the statements.
  void index_statement(StatementId id, const Statement& statement);
  void unindex_statement(StatementId id);
  /// Also removes the certificates of revoked keys.
  void record_change();

  std::function<void()> observer_;
  std::vector<PublicKey> authorities_;
  std::map<StatementId, Statement> statements_;
  std::vector<NodeId> revoked_ids_;
  /// The certificates of trusted authorities, by node ID.
  std::multimap<NodeId, StatementId> certificate_ids_;
  std::vector<StatementId> inventory_;
  std::uint64_t digest_ = 1;
  std::uint64_t version_ = 0;
};

}  // namespace vento

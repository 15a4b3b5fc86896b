// An nftables table that this process owns, so that `flush ruleset` skips it. It repeats the rules of another
// table without which connections would end, or the edge be open, until that table is restored.
#pragma once

#include "os/nftables.hpp"

namespace vento {

class GuardTable {
 public:
  /// `name` must end with a space. nft(8) ignores that when it loads a saved ruleset, which would fail if it
  /// named an owned table.
  explicit GuardTable(const char* name) : name_(name) {}

  /// Atomically replaces the table. If the kernel refuses, there is none.
  void replace_content(const std::function<void(NftablesTable&)>& queue_content);
  void remove_table() { table_.reset(); }

 private:
  const char* name_;
  /// Closing its socket removes the table.
  std::optional<NftablesTable> table_;
};

}  // namespace vento

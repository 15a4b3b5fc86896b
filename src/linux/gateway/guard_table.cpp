#include "gateway/guard_table.hpp"

namespace vento {

void GuardTable::replace_content(const std::function<void(NftablesTable&)>& queue_content) {
  const bool is_present = table_.has_value();
  try {
    NftablesTable& table = table_ ? *table_ : table_.emplace(name_, "cannot install a guard table");
    table.begin_transaction();
    if (is_present) table.queue_request(NFT_MSG_DELTABLE);
    table.queue_creation(NFT_TABLE_F_OWNER);
    queue_content(table);
    table.commit_transaction();
  } catch (const std::system_error&) {
    // Tables have owners since Linux 5.13. Any other failure recurs with the guarded table.
    remove_table();
  }
}

}  // namespace vento

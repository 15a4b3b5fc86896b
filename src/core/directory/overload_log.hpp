// The limits of lookups that a node has reached recently, for `ventoctl doctor`.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "address/ipv6.hpp"
#include "base/types.hpp"

namespace vento {

class OverloadLog {
 public:
  /// `description` is a string literal. `client` has the largest share, or is zero for the daemon itself.
  void record_overload(Instant now, std::string_view description, const Ipv6Address& client = {}) {
    entries_[description] = {now + kReportPeriod, client};
  }

  [[nodiscard]] std::vector<std::string> describe_overloads(Instant now) const {
    std::vector<std::string> descriptions;
    for (const auto& [description, entry] : entries_) {
      if (now >= entry.expiry) continue;
      descriptions.emplace_back(description);
      if (entry.client != Ipv6Address{})
        descriptions.back() += ", mostly for " + format_address(entry.client);
    }
    return descriptions;
  }

 private:
  static constexpr Duration kReportPeriod = 60s;

  struct Entry {
    Instant expiry;
    Ipv6Address client{};
  };

  std::map<std::string_view, Entry> entries_;
};

}  // namespace vento

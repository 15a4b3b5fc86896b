// Inspection of the nftables rule set.
#pragma once

#include <string>
#include <vector>

namespace vento {

/// Returns "TABLE CHAIN" for each base chain whose policy drops forwarded IPv6 packets. Its rules are not
/// read.
std::vector<std::string> find_dropping_forward_chains();

}  // namespace vento

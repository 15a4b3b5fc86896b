// The chains of `inet vento_edge` that translate source addresses.
//
// The kernel selects a translation at the first packet of a connection, and keeps it while packets flow. A
// second chain therefore compares the later packets with the same cases. It marks and counts the connections
// that have outlived their route or address, and the daemon deletes those.
#pragma once

#include "gateway/edge_matches.hpp"

namespace vento {

/// Counts the packets of connections that have kStaleTranslationBit.
inline constexpr const char* kStalePacketCounter = "stale_packets";

/// After the source translation of other tables, so that an operator's own takes precedence.
inline constexpr int kTranslationPriority = 110;

void queue_translation_chain(NftablesTable& table, const EdgePolicy& policy);
/// Appends to kPostroutingChain.
void queue_translation_checks(NftablesTable& table, const EdgePolicy& policy);

}  // namespace vento

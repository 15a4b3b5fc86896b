// What the state machines of the stable address layer share.
#pragma once

#include "directory/limits.hpp"
#include "directory/messages.hpp"
#include "directory/output.hpp"

namespace vento {

struct DirectoryEndpoint {
  Context& context;
  RecordSigner signer;
  DirectoryOutput output;
  DirectoryCounters counters;
  /// Queries to send to the replicas.
  std::vector<Query> searches;
  /// Copies of datagrams, for the DatagramRelay.
  std::vector<RelayedDatagram> relayed_copies;
  /// Locators that have been proven since the last poll, for the publisher.
  std::vector<Correspondent> proven_correspondents;
  /// Correspondents that have shown another locator since the last poll, proven or not, for the notifier.
  std::vector<StableId> relocated_ids;
  /// Until this time, answers have DirectMessage::is_tentative set.
  Instant tentative_end{};

  void send_datagram(const Ipv6Address& locator, const DirectMessage& message,
                     bool needs_relayed_copy = false) {
    output.datagrams.push_back({locator, encode_message(message)});
    if (needs_relayed_copy || (message.query && message.query->needs_relayed_copy()))
      relayed_copies.push_back({locator, message});
  }

  [[nodiscard]] Query make_query(StableId target, std::uint64_t nonce, std::uint8_t attempt) const {
    return {target,
            nonce,
            attempt,
            signer.get_id(),
            context.self,
            signer.get_record().locator,
            signer.get_uptime(context.now)};
  }

  /// Returns whether the owner signed `record`, and counts it as refused otherwise.
  bool verify_record(const LocatorRecord& record) {
    if (record.has_valid_signature()) return true;
    ++counters.refused_message_count;
    return false;
  }
};

}  // namespace vento

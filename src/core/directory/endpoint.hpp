// What the state machines of the stable address layer share.
#pragma once

#include "directory/limits.hpp"
#include "directory/messages.hpp"
#include "directory/output.hpp"
#include "directory/overload_log.hpp"

namespace vento {

/// How a message to a locator travels.
enum class Transport : std::uint8_t {
  kDatagram,  ///< The kernels forward it.
  kRelayed,   ///< The daemons do, so that it waits for its turn at a slow link and is not lost there.
  kBoth,      ///< A relayed copy makes up for the loss of marginal links.
};

struct DirectoryEndpoint {
  Context& context;
  RecordSigner signer;
  PairwiseKeys keys{signer};
  DirectoryOutput output;
  DirectoryCounters counters;
  OverloadLog overloads;
  /// Queries to send to the replicas.
  std::vector<Query> searches;
  /// For the LookupForwarder.
  std::vector<RelayedDatagram> relayed_copies;
  /// Locators that have been proven since the last poll, for the publisher.
  std::vector<Correspondent> proven_correspondents;
  /// Correspondents that have shown another locator since the last poll, proven or not, for the notifier.
  std::vector<StableId> relocated_ids;
  /// Until this time, answers have DirectMessage::is_tentative set.
  Instant tentative_end{};
  /// See Query::former_requester.
  StableId former_id = 0;

  void send_datagram(const Ipv6Address& locator, const DirectMessage& message,
                     Transport transport = Transport::kDatagram) {
    if (transport != Transport::kRelayed) output.datagrams.push_back({locator, encode_message(message)});
    if (transport != Transport::kDatagram)
      relayed_copies.push_back(
          {.locator = locator, .message = message, .is_only_copy = transport == Transport::kRelayed});
  }

  void send_query(const Ipv6Address& locator, const Query& query) {
    send_datagram(locator, {.query = query},
                  query.needs_relayed_copy() ? Transport::kBoth : Transport::kDatagram);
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

  /// Returns whether `record` is from its owner, and counts it as refused otherwise.
  bool verify_record(const LocatorRecord& record) {
    if (record.tagged_owner != 0 || record.has_valid_signature()) return true;
    ++counters.refused_message_count;
    return false;
  }
};

}  // namespace vento

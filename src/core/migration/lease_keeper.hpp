// The holder's side of its slots: renewal, reports to the parent, revocation and release.
//
// A group's slot may be reused at once only if no kernel below it has a locator under it. The group therefore
// revokes the grant; every holder below records that and confirms it to its own coordinator, a group only
// after all its slots have. If one confirmation is missing, the slot is not released and expires instead.
#pragma once

#include <functional>

#include "migration/mover.hpp"

namespace vento {

class LeaseKeeper {
 public:
  /// Returns whether every child of a group has confirmed the revocation of a grant.
  using ConfirmationFunction = std::function<bool(GrantId)>;

  /// A node has no children, and so no `have_children_confirmed`.
  LeaseKeeper(const Services& services, const Holder& holder,
              ConfirmationFunction have_children_confirmed = {})
      : context_(services.context),
        groups_(services.groups),
        held_locators_(services.held_locators),
        sender_(services),
        holder_(holder),
        have_children_confirmed_(std::move(have_children_confirmed)),
        start_time_(context_.now) {}

  void handle_reply(const SlotReply& reply);
  /// For a group, call only while its bindings and revoked grants are committed and published.
  /// `reaches_all_nodes` is true if the holder is known to have a route to every node that has a slot in it.
  void poll(NodeCounts counts, bool reaches_all_nodes = false);

 private:
  /// What a parent's coordinator knows about the holder.
  struct Report {
    NodeCounts counts;
    std::vector<GrantId> confirmed_revocations;
    /// Confirmations are not replicated, so a new coordinator needs them again.
    std::uint64_t coordinator_term = 0;

    bool operator==(const Report&) const = default;
  };

  struct Lease {
    Duration duration{};
    /// Nodes that were lost before the move to this parent, and so are no part of it.
    std::uint32_t earlier_lost_count = 0;
    std::uint64_t coordinator_term = 0;
    Report acknowledged_report;
    Report sent_report;
    /// When sent_report was first sent, and when any request was last sent.
    Instant report_time{};
    Instant send_time{};
    /// When the counts are reported once more.
    Instant repeat_time = kNever;
    RetryTimer retry_timer;
    Instant release_deadline = kNever;
    bool is_release_sent = false;
  };

  /// Returns whether the set of revoked grants changed.
  bool update_revocations();
  [[nodiscard]] std::vector<const Binding*> list_pending_revocations(const Binding& binding) const;
  /// Returns whether no kernel at or below the holder has a locator under the dropped or revoked `grant`,
  /// and no export of such a locator is still draining.
  [[nodiscard]] bool is_unused(GrantId grant) const;
  /// Returns whether `grant` is unused and recorded as revoked, so that no stale view can make it usable.
  [[nodiscard]] bool is_revocation_complete(GrantId grant) const;
  void poll_renewal(const Binding& binding, Lease& lease, NodeCounts counts);
  /// Returns whether the holder has stopped trying.
  bool poll_release(const Binding& binding, Lease& lease, bool reaches_all_nodes);
  void send_request(const Binding& binding, Lease& lease, SlotRequest::Operation operation);

  Context& context_;
  GroupSet& groups_;
  const HeldLocators& held_locators_;
  SlotRequestSender sender_;
  Holder holder_;
  ConfirmationFunction have_children_confirmed_;
  Instant start_time_;
  std::map<GrantId, Lease> leases_;
  std::map<GrantId, Instant> revocation_times_;
};

}  // namespace vento

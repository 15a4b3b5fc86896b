// The stable address layer of one node. It does no I/O, and it only reads the state of the layers below,
// apart from get_drain_extension_end. This class connects its state machines to each other and to the host.
#pragma once

#include "directory/clone_detector.hpp"
#include "directory/clone_search_timer.hpp"
#include "directory/correspondent_recovery.hpp"
#include "directory/gateway_registry.hpp"
#include "directory/locator_monitor.hpp"
#include "directory/move_notifier.hpp"
#include "directory/publisher.hpp"
#include "directory/reboot_announcer.hpp"
#include "directory/replica_store.hpp"
#include "directory/search_router.hpp"
#include "directory/stored_state.hpp"

namespace vento {

struct DirectoryStatus {
  std::size_t stored_record_count = 0;
  std::size_t correspondent_count = 0;
  DirectoryCounters counters;
  std::vector<std::string> overloads;
};

class Directory {
 public:
  /// `is_key_stored` says that `key` was read from a disk, which may be a copy of another node's.
  Directory(Context& context, LinkLayer& links, const GroupSet& groups, const KernelTable& kernel_table,
            Relay& relay, const NodeKey& key, bool is_key_stored);

  /// Reports that the previous daemon of this kernel wrote the state file, which is thus no new copy.
  void confirm_key_origin() { is_key_origin_confirmed_ = true; }
  /// Call after confirm_key_origin, with the get_stored_state of the previous daemon.
  void restore_state(const StoredDirectoryState& state);
  /// Adds the ticket of the gateway `id` to get_stored_state.
  void persist_ticket(StableId id);

  // Inputs from the host, which polls the node afterwards.
  void adopt_route(const Ipv6Prefix& prefix, const Ipv6Address& locator);
  /// `locators` has all stored DirectoryOutput::correspondents. Call it after adopt_route.
  void adopt_correspondents(const std::map<Ipv6Prefix, Ipv6Address>& locators);
  /// While the host delivers no packets for the stable address, the node answers no query for it.
  void set_address_active(bool is_active);
  void set_gateway(bool is_gateway) { resolver_.set_gateway(is_gateway); }
  /// Replaces a temporary key with the stored `key`.
  void restore_key(Instant now, const NodeKey& key);
  /// `age` is the time for which `packet` may have waited for the daemon.
  void receive_user_packet(Instant now, ByteSpan packet, Duration age = {});
  void receive_datagram(Instant now, ByteSpan payload);
  /// Reports an ICMPv6 Destination Unreachable error for an encapsulated packet to `prefix`.
  void receive_unreachable_error(const Ipv6Prefix& prefix);
  Resolution resolve_id(Instant now, StableId id);
  /// Call before sending a packet to `id`. See Resolver::route_id.
  Resolution route_id(Instant now, StableId id, const std::optional<Ipv6Address>& hint);

  /// Call after a stall of the daemon, during which it has answered no search for clones.
  void handle_stall();
  /// Call in every pass, after GroupSet::poll and before Waves::poll.
  void observe_groups();
  /// Call after the last pass.
  DirectoryOutput poll();
  [[nodiscard]] Instant get_next_deadline() const;
  [[nodiscard]] Instant get_drain_extension_end() const { return move_notifier_.get_drain_extension_end(); }

  [[nodiscard]] StableId get_id() const { return endpoint_.signer.get_id(); }
  /// Returns false if the locator in the signer's record has expired, and may thus have another holder.
  [[nodiscard]] bool holds_locator() const;
  [[nodiscard]] bool has_working_route(const Ipv6Address& locator) const {
    return locator_monitor_.has_working_route(locator);
  }
  [[nodiscard]] const RecordSigner& get_signer() const { return endpoint_.signer; }
  [[nodiscard]] std::size_t get_correspondent_count() const { return resolver_.get_correspondent_count(); }
  /// Read these two in every pass.
  [[nodiscard]] StoredDirectoryState get_stored_state() const;
  [[nodiscard]] std::optional<RebootNotice> get_reboot_notice() const { return announcer_.get_notice(); }
  [[nodiscard]] DirectoryStatus get_status() const;

 private:
  void handle_message(DirectMessage message, Transport transport);
  void handle_relayed_copy(LookupForwarder::Arrival arrival);
  /// Handles the searches for this node, which may cause further ones.
  void handle_searches();
  /// Returns whether the daemon `incarnation` has a working route in this node's level 1 group.
  [[nodiscard]] bool is_group_member(Incarnation incarnation) const;
  void handle_answer(const DirectMessage& message);
  /// Returns the move that explains the new preferred locator, if the other members translate it. Call while
  /// the record has the previous one.
  [[nodiscard]] std::optional<BlockMove> find_block_move() const;
  [[nodiscard]] bool is_switching(GroupId id) const;
  /// Estimates how many nodes change their locators when this one changes to `locator`.
  [[nodiscard]] std::uint32_t count_movers(const Prefix& locator) const;
  /// Call while `group_ids_` are those of the previous network.
  void enter_network(NetworkId network_id);
  void observe_networks();
  void schedule_placement();
  void update_placement();
  /// Spreads the searches of `node_count` nodes that start or merge together.
  void schedule_clone_search(std::int64_t node_count);
  void poll_clone_searches();
  /// Storing a correspondent is a quarter of its cost, so a node that has announced its reboot answers all
  /// first.
  void defer_stored_correspondents();
  [[nodiscard]] bool can_store_correspondents() const {
    return !unstored_correspondents_.empty() && !recovery_.is_waiting();
  }
  [[nodiscard]] std::int64_t get_network_node_count() const;
  void replace_key(const LocatorRecord& clone_record);
  void set_key(const NodeKey& key);

  Context& context_;
  const GroupSet& groups_;
  DirectoryEndpoint endpoint_;
  Publisher publisher_;
  ReplicaStore store_;
  LookupForwarder forwarder_;
  SearchRouter search_router_;
  GatewayRegistry registry_{endpoint_, groups_.get_global_routes()};
  Resolver resolver_{endpoint_};
  MoveNotifier move_notifier_{endpoint_, resolver_};
  LocatorMonitor locator_monitor_;
  CloneDetector clone_detector_{endpoint_};
  CloneSearchTimer clone_search_timer_{context_};
  CorrespondentRecovery recovery_{context_, resolver_, move_notifier_, clone_detector_};
  RebootAnnouncer announcer_{endpoint_, resolver_};
  /// Those of DirectoryOutput::correspondents that wait for defer_stored_correspondents.
  std::map<Ipv6Prefix, std::optional<Ipv6Address>> unstored_correspondents_;
  bool is_key_stored_;
  bool is_key_origin_confirmed_ = false;
  /// The next poll publishes without waiting for the routes to settle.
  bool is_publication_urgent_ = false;
  /// The uptime at the latest set_key.
  Duration key_change_uptime_{};
  /// Of the preferred locator.
  NetworkId network_id_ = 0;
  GroupIds group_ids_{};
  /// The networks that had a route at this forwarding version of the global scope.
  std::uint64_t global_version_ = 0;
  std::vector<NetworkId> routed_networks_;
  /// The handle and forwarding version of this node's groups up to the home level.
  std::array<std::pair<std::uint32_t, std::uint64_t>, kHomeLevel> group_versions_{};
  Instant first_change_ = kNever;
  Instant next_placement_ = kNever;
  /// kNever until the first update_placement with a locator.
  Instant next_republication_ = kNever;
  Instant first_clone_search_ = kNever;
};

}  // namespace vento

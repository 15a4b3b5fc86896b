// Sends a search down the hierarchy to the replica of every level 1 group, and merges the replies on their
// way back. The origin thus learns whether it has heard every group, without which one match does not show
// that a name is unique.
#pragma once

#include "names/name_store.hpp"

namespace vento {

inline constexpr Duration kNameSearchTimeout = 4s;

class NameSearcher {
 public:
  NameSearcher(Context& context, const GroupSet& groups, Relay& relay);

  void start_search(const NameQuery& query, std::uint8_t replica_rank);
  /// Starts a search that carries `notice`. Its result is not among those of take_results.
  void send_notice(const ConflictNotice& notice);
  void poll();
  /// Returns the ended searches of this node. Their signatures are not verified yet.
  std::vector<std::pair<NameQuery, NameReply>> take_results() { return std::exchange(results_, {}); }
  /// The same for the searches of send_notice.
  std::vector<std::pair<ConflictNotice, NameReply>> take_notice_results() {
    return std::exchange(notice_results_, {});
  }

 private:
  /// This node's part of one search.
  struct Step {
    NameSearch search;
    NameReply reply;
    Instant deadline;
    /// The searches that this step has sent and that have no reply.
    std::size_t pending_count = 0;
  };

  void start_step(const NameSearch& search);
  /// Returns the routes to the parts of the searched group by their IDs, and sets `level` to theirs.
  std::map<GroupId, Path> list_parts(const NameSearch& search, std::uint8_t& level) const;
  [[nodiscard]] const Membership* find_searched_group(const NameSearch& search) const;
  void handle_reply(const NameReply& reply);
  /// Returns true if `step` can reply.
  bool poll_step(Step& step);

  Context& context_;
  const GroupSet& groups_;
  Relay& relay_;
  NameStore store_{context_, relay_};
  /// By token.
  std::map<std::uint64_t, Step> steps_;
  std::vector<std::pair<NameQuery, NameReply>> results_;
  std::vector<std::pair<ConflictNotice, NameReply>> notice_results_;
};

}  // namespace vento

// Sends a search down the hierarchy to the replica of every level 1 group, and merges the replies on their
// way back. The origin thus learns whether it has heard every group, without which one match does not show
// that a name is unique. The exported parts of a split group are searched over their exports.
#pragma once

#include "directory/overload_log.hpp"
#include "group/kernel_table.hpp"
#include "names/name_publisher.hpp"
#include "names/name_store.hpp"

namespace vento {

inline constexpr Duration kNameSearchTimeout = 4s;

class NameSearcher {
 public:
  NameSearcher(Context& context, const LinkLayer& links, const GroupSet& groups,
               const KernelTable& kernel_table, Relay& relay, NamePublisher& publisher,
               OverloadLog& overloads);

  void start_search(const NameQuery& query, std::uint8_t replica_rank, bool confirms_owners);
  /// Starts a search that carries `notice`. Its result is not among those of take_results.
  void send_notice(const ConflictNotice& notice);
  void handle_stall() { store_.handle_stall(); }
  /// Call after the kernel table has taken the changes of the passes.
  void poll();
  /// Returns the ended searches of this node. Their signatures are not verified yet.
  std::vector<std::pair<NameSearch, NameReply>> take_results() { return std::exchange(results_, {}); }
  /// The same for the searches of send_notice.
  std::vector<std::pair<ConflictNotice, NameReply>> take_notice_results() {
    return std::exchange(notice_results_, {});
  }

 private:
  /// This node's part of one search.
  struct Step {
    NameSearch search;
    NameReply reply;
    Instant start_time;
    Instant deadline;
    /// The searches that this step has sent and that have no reply.
    std::size_t pending_count = 0;
    bool has_checked_routes = false;
  };

  /// The receiver of a search, with the values for its NameSearch.
  struct Part {
    GroupId group = 0;
    int level = 0;
    Path path;
  };

  void start_step(const NameSearch& search);
  /// A leaf gets no exports. Returns the path to its neighbor if that is in `network`, or else an empty one.
  [[nodiscard]] Path select_delegate_path(NetworkId network) const;
  [[nodiscard]] std::vector<Part> list_networks() const;
  /// Returns the children of `group` and the exports inside them, or the replica of a level 1 group.
  [[nodiscard]] std::vector<Part> list_parts(const NameSearch& search, const Membership& group) const;
  [[nodiscard]] const Membership* find_searched_group(const NameSearch& search) const;
  /// See NameReply::unlisted_prefixes. Call it in the first poll after the routes were read.
  void add_unlisted_prefixes(Step& step) const;
  void handle_reply(const NameReply& reply);
  /// Returns true if `step` can reply.
  bool poll_step(Step& step);

  Context& context_;
  const LinkLayer& links_;
  const GroupSet& groups_;
  const KernelTable& kernel_table_;
  Relay& relay_;
  NamePublisher& publisher_;
  OverloadLog& overloads_;
  NameStore store_{context_, groups_, relay_};
  /// By token.
  std::map<std::uint64_t, Step> steps_;
  std::vector<std::pair<NameSearch, NameReply>> results_;
  std::vector<std::pair<ConflictNotice, NameReply>> notice_results_;
};

}  // namespace vento

// The search of a full group for free slots in other groups of its level.
//
// It surveys adjacent groups breadth first, and only while joiners outnumber the free slots found. All
// joiners share one search, so a join burst surveys each group once.
#pragma once

#include "placement/messages.hpp"
#include "placement/path_plan.hpp"

namespace vento {

class PathSearch {
 public:
  enum class Range : std::uint8_t {
    kShort,  ///< Up to kShortPathLength moves, none of which crosses a slow link or leaves an identity.
    kLong,   ///< Up to kLongPathLength groups away.
  };

  PathSearch(const Services& services, GroupId group, Range range);

  void handle_reply(const SurveyReply& reply);
  /// Returns the groups from this one to a free slot near `joiner`, and counts that slot as taken. Returns
  /// no hops if no free slot is known, except in or behind `avoided_group`.
  std::vector<PathHop> take_free_slot(HolderId joiner, const Path& joiner_path, GroupId avoided_group = 0);
  /// Corrects the free slot count of `group` to zero.
  void mark_full(GroupId group);
  /// Surveys more groups for `joiner_count` joiners. Returns false once all in range have been surveyed.
  bool extend_search(std::size_t joiner_count);

  [[nodiscard]] Range get_range() const { return range_; }
  [[nodiscard]] Instant get_start_time() const { return start_time_; }
  [[nodiscard]] std::size_t count_taken_slots() const { return taken_count_; }

 private:
  struct Entry {
    PathHop hop;
    std::size_t free_slot_count = 0;
    /// The index of the entry whose survey found this group.
    std::size_t previous_index = 0;
    std::size_t depth = 0;
  };

  [[nodiscard]] std::size_t find_index(GroupId group) const;
  [[nodiscard]] bool is_reached_through(std::size_t index, GroupId group) const;

  Context& context_;
  Relay& relay_;
  SearchId id_;
  Range range_;
  Instant start_time_;
  /// The groups found so far, starting with this one. The first surveyed_count_ were sent a request.
  std::vector<Entry> entries_;
  std::size_t surveyed_count_ = 0;
  /// The timeout of each outstanding survey.
  std::map<GroupId, Instant> deadlines_;
  std::size_t taken_count_ = 0;
};

/// Answers the survey requests of other coordinators. Any member of the surveyed group can.
class SurveyResponder {
 public:
  explicit SurveyResponder(const Services& services);

  void poll();

 private:
  struct Survey {
    SurveyRequest request;
    Path return_path;
    WaveId wave = 0;
  };

  Waves& waves_;
  Relay& relay_;
  std::vector<Survey> surveys_;
};

}  // namespace vento

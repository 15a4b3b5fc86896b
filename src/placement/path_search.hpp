// One migration path, run by the coordinator of a full group for one newcomer.
//
//   kSearching  Breadth-first surveys of adjacent groups, until one has a free slot.
//   kReserving  Every group on the path reserves its outgoing child's slot for its incoming child.
//               On a conflict the younger search aborts and the older asks again (wait-die), so the oldest
//               makes progress.
//   kStarted    All movers have their orders. Each waits for its slot, so the path executes from the far end.
//
// If a participant dies, the reservations expire and the newcomer, which keeps its age, gets a new search.
#pragma once

#include "placement/slot_allocator.hpp"

namespace vento {

class PathSearch {
 public:
  enum class State : std::uint8_t { kSearching, kReserving, kStarted, kNotFound, kAborted };

  PathSearch(const Services& services, const Membership& group, SlotAllocator& allocator,
             const Newcomer& newcomer, std::size_t max_length);

  void handle_survey_reply(const SurveyReply& reply);
  void handle_reservation_reply(const ReservationReply& reply);
  State poll();

 private:
  struct Step {
    /// How the group was reached from the previous one.
    Contact contact;
    std::size_t previous_index = 0;
    /// From this node to a member of the group.
    Path path;
  };

  void poll_search();
  void send_reservation(std::size_t chain_index, Duration lifetime);
  void start_moves();
  void abort_search();

  Context& context_;
  Relay& relay_;
  SlotAllocator& allocator_;
  int level_;
  SearchId id_;
  Instant arrival_time_;
  std::size_t max_length_;
  State state_ = State::kSearching;
  /// The groups found so far. The first is this group, with the newcomer as its incoming child.
  std::vector<Step> steps_;
  std::size_t frontier_start_ = 0;
  std::size_t depth_ = 0;
  /// Indices in steps_, from this group to the one with a free slot.
  std::vector<std::size_t> chain_;
  /// The groups whose survey or reservation is outstanding.
  std::set<GroupId> pending_groups_;
  Instant deadline_{};
  RetryTimer retry_timer_;
  bool has_conflict_ = false;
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

// Lets a pass skip a state machine whose inputs have not changed and whose timers are not due.
//
// A step may read what a later part of the same step writes, so it also runs in the following passes, until
// one of them requests no earlier pass.
#pragma once

#include "protocol/context.hpp"

namespace vento {

class PollGate {
 public:
  /// Reports a change of an input that has no version.
  void open() { deadline_ = Instant::min(); }

  /// Calls `step` unless it would have no effect. Returns whether it may have had one.
  /// With Context::verifies_skipped_polls it calls `step` in any case, and aborts if a call that it would
  /// have skipped requests an earlier pass or changes the result of `get_state`.
  template <typename Step, typename GetState>
  bool poll(Context& context, std::uint64_t input_version, const Step& step, const GetState& get_state) {
    const bool is_due =
        std::exchange(input_version_, input_version) != input_version || deadline_ <= context.now;
    if (is_due || !is_settled_) {
      const Instant previous_deadline = std::exchange(deadline_, kNever);
      const Instant next_pass = context.capture_next_pass(step);
      deadline_ = std::min({deadline_, next_pass, is_due ? kNever : previous_deadline});
      is_settled_ = !is_due && deadline_ == previous_deadline;
    } else if (context.verifies_skipped_polls && context.get_next_pass() > context.now) {
      // While a further pass is due, `input_version` may lack a change of this one.
      const auto state = get_state();
      context.capture_next_pass(step, deadline_);
      assert_invariant(get_state() == state, "a skipped poll changes no state");
    }
    if (context.has_reached(deadline_)) context.request_pass();
    return !is_settled_;
  }

 private:
  std::uint64_t input_version_ = 0;
  Instant deadline_ = Instant::min();
  bool is_settled_ = false;
};

}  // namespace vento

// Timestamps record entries and passes them to the checker, the trace and any other observer.
#pragma once

#include "check/record.hpp"
#include "sim/scheduler.hpp"

namespace vento::sim {

class Recorder {
 public:
  using Observer = std::function<void(const RecordEntry&)>;

  explicit Recorder(const Scheduler& scheduler) : scheduler_(scheduler) {}

  void add_observer(Observer observer) { observers_.push_back(std::move(observer)); }

  void record_entry(EntryBody body) const { publish_entry({scheduler_.get_time(), std::move(body)}); }

  void publish_entry(const RecordEntry& entry) const {
    for (const Observer& observer : observers_) observer(entry);
  }

 private:
  const Scheduler& scheduler_;
  std::vector<Observer> observers_;
};

}  // namespace vento::sim

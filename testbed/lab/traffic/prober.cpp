#include "traffic/prober.hpp"

#include <algorithm>
#include <utility>

#include "support/ports.hpp"

namespace vento::lab {
namespace {

constexpr double kMoverIntervalS = 0.05;
constexpr int kSourceAttemptCount = 32;
/// A node that joined more recently may not have its routes yet.
constexpr double kMinSourceAgeS = 1;
constexpr std::uint8_t kNetworkPrefixLength = 80;

}  // namespace

Prober::Prober(Worker& worker, const LocatorTable& locators)
    : worker_(worker),
      locators_(locators),
      record_(worker.get_config().at("record")),
      sockets_(worker, kProbePort, std::bind_front(&Prober::handle_payload, this)),
      timeout_s_(worker.get_config().at("probe_timeout_s")),
      max_mover_rounds_per_s_(worker.get_config().at("mover_probe_rate")) {
  worker.get_config().at("probe_pairs").get_to(pairs_);
  for (const Json& node : worker.get_config().at("nodes")) nodes_.push_back(node.at("id"));
}

void Prober::set_running(ScenarioNodeId node, bool is_running) {
  if (is_running) {
    running_nodes_.insert(node);
  } else {
    running_nodes_.erase(node);
  }
}

void Prober::probe_next_pair() {
  if (pairs_.empty()) return;
  const auto [source, target] = pairs_[pair_cursor_++ % pairs_.size()];
  if (!running_nodes_.contains(source)) return;
  auto destinations = locators_.get_locators(target);
  while (destinations.size() > 1) destinations.pop_back();
  send_round("probe", source, target, destinations);
}

void Prober::probe_movers() {
  const double now_s = worker_.get_time();
  time_zero_s_ = std::min(time_zero_s_, now_s);
  const double elapsed_s = std::min(now_s - std::exchange(last_mover_call_s_, now_s), kMoverIntervalS);
  auto movers = locators_.get_movers(now_s);
  std::erase_if(movers, [this](ScenarioNodeId node) { return !running_nodes_.contains(node); });
  due_round_count_ +=
      elapsed_s * std::min(static_cast<double>(movers.size()) / kMoverIntervalS, max_mover_rounds_per_s_);
  while (due_round_count_ >= 1) {
    due_round_count_ -= 1;
    const auto next = std::ranges::upper_bound(movers, last_mover_);
    const ScenarioNodeId mover = last_mover_ = next == movers.end() ? movers.front() : *next;
    if (const auto source = choose_source(mover)) {
      send_round("mover_probe", *source, mover, locators_.get_locators(mover));
    }
  }
}

void Prober::write_results() {
  const double now_s = worker_.get_time();
  std::erase_if(pending_rounds_, [&](const auto& entry) {
    const Round& round = entry.second;
    if (!round.is_answered && now_s < round.sent_s + timeout_s_) return false;
    if (!round.is_answered && round.sent_s >= time_zero_s_) expired_rounds_.insert(entry.first);
    const Json line{{"type", round.type},
                    {"t", round.sent_s},
                    {"source", round.source},
                    {"target", round.target},
                    {"answered", round.is_answered}};
    record_.write_line(line.dump());
    return true;
  });
  if (const auto count = std::exchange(late_round_count_, 0); count > 0) {
    record_.write_line(
        Json{{"type", "counter"}, {"t", now_s}, {"name", "late_probe_answers"}, {"count", count}}.dump());
  }
  record_.flush_lines();
}

// Draws a node that prefers the same network as the mover. Other networks may not have heard of it yet.
std::optional<ScenarioNodeId> Prober::choose_source(ScenarioNodeId mover) {
  const auto mover_locator = locators_.get_preferred_locator(mover);
  const Ipv6Prefix network = mover_locator ? Ipv6Prefix{*mover_locator, kNetworkPrefixLength} : Ipv6Prefix{};
  for (int attempt = 0; attempt < kSourceAttemptCount; ++attempt) {
    const ScenarioNodeId node = nodes_[generator_() % nodes_.size()];
    const auto locator = locators_.get_preferred_locator(node);
    if (node != mover && running_nodes_.contains(node) && locator && network.contains({*locator, 128}) &&
        locators_.get_addressed_duration(node, worker_.get_time()) >= kMinSourceAgeS) {
      return node;
    }
  }
  return std::nullopt;
}

void Prober::send_round(const char* type, ScenarioNodeId source, ScenarioNodeId target,
                        const std::vector<Ipv6Address>& destinations) {
  pending_rounds_.emplace(++round_count_, Round{type, worker_.get_time(), source, target});
  const auto reply_address = locators_.get_preferred_locator(source);
  if (!reply_address) return;
  for (const Ipv6Address& destination : destinations) {
    sockets_.post_payload(destination, {.sequence_number = round_count_,
                                        .target = target,
                                        .source = source,
                                        .reply_address = *reply_address});
  }
}

void Prober::handle_payload(const Payload& payload) {
  if (payload.reply_address != Ipv6Address{}) {
    sockets_.post_payload(
        payload.reply_address,
        {.sequence_number = payload.sequence_number, .target = payload.source, .source = payload.target});
  } else if (const auto round = pending_rounds_.find(payload.sequence_number);
             round != pending_rounds_.end()) {
    round->second.is_answered = true;
  } else {
    late_round_count_ += expired_rounds_.erase(payload.sequence_number);
  }
}

}  // namespace vento::lab

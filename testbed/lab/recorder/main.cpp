// vento-lab-recorder appends the kernel's address and route events of all nodes to the record.
//
// Every subscriber on the host slows every route change, so one socket serves all namespaces. That needs a
// receive buffer beyond net.core.rmem_max; an unprivileged run therefore opens one socket per namespace.
//
// Notifications carry no timestamp. Each one is stamped when it is read, and it was queued after the start of
// the previous pass over the sockets. The largest such interval is the record's `uncertainty_s`.
#include <sys/epoll.h>

#include <deque>
#include <span>
#include <thread>

#include "recorder/kernel_event.hpp"
#include "recorder/subscription.hpp"
#include "support/line_writer.hpp"
#include "support/worker.hpp"

namespace vento::lab {
namespace {

constexpr int kReceiveBufferSize = 1 << 29;
constexpr int kPollTimeoutMs = 2;
constexpr std::chrono::milliseconds kBatchInterval{1};
constexpr std::uint32_t kInputKey = UINT32_MAX;

class Recorder {
 public:
  Recorder(const Worker& worker, const Json& config)
      : worker_(worker),
        record_(config.at("record")),
        address_feed_(config.at("address_feed")),
        header_(config.at("header")),
        address_space_{parse_address(config.at("address_space")).value(), config.at("address_space_length")} {
    watch_descriptor(STDIN_FILENO, kInputKey);
    for (const Json& node : config.at("nodes")) node_ids_.push_back(node.at("id"));
    for (const Json& neighbor : config.at("segment_neighbors")) {
      segments_.add_link(neighbor.at("interface_index"), neighbor.at("peer_index"), neighbor.at("index"));
      segments_.add_address(neighbor.at("peer_index"), parse_address(neighbor.at("peer_address")).value());
    }
    if (add_subscription()) {
      int index = 0;
      for (const Json& node : config.at("nodes"))
        subscriptions_[0].add_namespace(node.at("namespace"), index++);
      return;
    }
    subscriptions_.clear();
    for (const Json& node : config.at("nodes")) {
      enter_namespace(node.at("namespace"));
      add_subscription();
    }
  }

  void record_until_input_ends() {
    std::vector<epoll_event> events(subscriptions_.size() + 1);
    double previous_pass_s = worker_.get_time();
    for (bool is_input_open = true; is_input_open;) {
      const double pass_s = worker_.get_time();
      const int event_count =
          epoll_wait(epoll_.get(), events.data(), static_cast<int>(events.size()), kPollTimeoutMs);
      if (event_count < 0 && errno == EINTR) continue;
      for (const epoll_event& event : std::span(events).first(check_result(event_count, "epoll_wait"))) {
        if (event.data.u32 == kInputKey) {
          is_input_open = false;
        } else {
          read_subscription(event.data.u32, previous_pass_s);
        }
      }
      if (event_count > 0) raise_uncertainty(worker_.get_time() - previous_pass_s);
      address_feed_.flush_lines();
      record_.flush_lines();
      previous_pass_s = pass_s;
      // Otherwise the kernel wakes the recorder for every event, while it holds the RTNL lock.
      if (event_count > 0 && is_order_exact()) std::this_thread::sleep_for(kBatchInterval);
    }
  }

 private:
  void watch_descriptor(int descriptor, std::uint32_t key) {
    epoll_event event{.events = EPOLLIN, .data = {.u32 = key}};
    check_result(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
  }

  /// Returns whether the new socket got the full receive buffer.
  bool add_subscription() {
    const int descriptor = subscriptions_.emplace_back().get_descriptor();
    watch_descriptor(descriptor, subscriptions_.size() - 1);
    return set_receive_buffer_size(descriptor, kReceiveBufferSize);
  }

  /// One socket on one host returns the notifications in the order of the changes.
  [[nodiscard]] bool is_order_exact() const {
    return subscriptions_.size() == 1 && header_.at("uncertainty_s") == 0;
  }

  void read_subscription(std::uint32_t index, double previous_pass_s) {
    while (const auto notification = subscriptions_[index].receive_notification()) {
      const double now_s = worker_.get_time();
      const EventContext context{node_ids_.at(notification->namespace_id.value_or(index)), now_s,
                                 address_space_, now_s - previous_pass_s, is_order_exact()};
      update_segments(*notification->message, segments_);
      if (const auto route_line = format_route_event(*notification->message, context, segments_)) {
        record_.write_line(*route_line);
      } else if (const auto address_line = format_address_event(*notification->message, context)) {
        record_.write_line(*address_line);
        address_feed_.write_line(*address_line);
      } else if (const auto stable_line = format_stable_address_event(*notification->message, context)) {
        address_feed_.write_line(*stable_line);
      }
    }
  }

  /// Repeats the header whenever the bound grows, so that the record of a killed run is still valid.
  void raise_uncertainty(double delay_s) {
    if (delay_s <= max_delay_s_) return;
    max_delay_s_ = std::ceil(delay_s * 1000) / 1000;
    Json header = header_;
    header["uncertainty_s"] = header_.at("uncertainty_s").get<double>() + max_delay_s_;
    record_.write_line(header.dump());
  }

  const Worker& worker_;
  LineWriter record_;
  /// The standard input of the traffic worker.
  LineWriter address_feed_;
  Json header_;
  Ipv6Prefix address_space_;
  FileDescriptor epoll_{check_result(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")};
  std::deque<Subscription> subscriptions_;
  std::vector<ScenarioNodeId> node_ids_;
  SegmentTable segments_;
  double max_delay_s_ = 0;
};

void run_recorder(Worker& worker) {
  Recorder recorder(worker, worker.get_config());
  worker.wait_for_origin();
  recorder.record_until_input_ends();
}

}  // namespace
}  // namespace vento::lab

int main() { return vento::lab::run_worker(vento::lab::run_recorder); }

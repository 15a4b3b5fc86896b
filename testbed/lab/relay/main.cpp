// vento-lab-relay applies the attributes of many links. It runs in a namespace that holds one port (a veth or
// VXLAN device) for each link end, and copies frames between the two ports of a link with one packet socket.
#include <linux/if_packet.h>
#include <net/ethernet.h>
#include <netinet/in.h>

#include <asio/post.hpp>
#include <map>
#include <thread>

#include "relay/link_direction.hpp"
#include "relay/tunnel_meter.hpp"
#include "support/lag.hpp"
#include "support/line_writer.hpp"
#include "support/worker.hpp"

namespace vento::lab {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LinkAttributes, rate_kbit, delay_ms, loss_percent,
                                                multicast_loss_percent, reorder_percent, duplicate_percent,
                                                control_queue_byte_count, control_delay_ms, control_stall_s,
                                                background_percent)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Medium, rate_kbit, frame_overhead_s, background_percent)

namespace {

using namespace std::chrono_literals;

constexpr int kSocketBufferSize = 1 << 26;
/// Frames read before timers and commands get their turn.
constexpr int kReceiveBatchSize = 64;
/// A busy relay sleeps between its passes, because waking it for each arrival and each delivery costs more
/// than the forwarding. That adds about this time to a link's delay, so it needs links with a much longer
/// one.
constexpr auto kPassInterval = 200us;
constexpr double kMinDelayMsForSleep = 1;

using MacAddress = std::array<std::uint8_t, ETH_ALEN>;

class Relay {
 public:
  explicit Relay(Worker& worker) : worker_(worker), record_(worker.get_config().at("record")) {
    for (const Json& item : worker.get_config().at("ports")) {
      Port& port = ports_[item.at("index")];
      port.sender = item.at("node");
      port.is_shared = item.at("segment") != 0;
      if (const Json& medium = item.at("medium"); !medium.is_null())
        port.medium = &media_.try_emplace(item.at("segment"), medium.get<Medium>()).first->second;
      port.links.push_back({item.at("peer_index"), item.at("link"),
                            LinkDirection(item.at("attributes").get<LinkAttributes>(), item.at("link"))});
      port.links.back().direction.set_blocked(item.at("is_blocked"));
      if (const Json& host = item.at("remote_host"); !host.is_null()) {
        port.remote_host = host.get<int>();
        heartbeat_ports_.emplace(host, item.at("index"));
      } else if (item.at("attributes").value("delay_ms", 0.0) < kMinDelayMsForSleep) {
        can_sleep_ = false;
      }
    }
    const int enabled = 1;
    for (const int option : {PACKET_VNET_HDR, PACKET_IGNORE_OUTGOING}) {
      check_result(setsockopt(socket_.native_handle(), SOL_PACKET, option, &enabled, sizeof enabled),
                   "configure the packet socket");
    }
    enable_arrival_timestamps(socket_.native_handle());
    set_receive_buffer_size(socket_.native_handle(), kSocketBufferSize);
    set_send_buffer_size(socket_.native_handle(), kSocketBufferSize);
  }

  void relay_until_input_ends() {
    worker_.schedule_periodic(20ms, [this] { record_measurements(); });
    worker_.schedule_periodic(1s, [this] { check_overflow(); });
    // Measures the clock offsets, and keeps the paths between the hosts open, also while a link is down.
    worker_.schedule_periodic(1s, [this] {
      for (const auto& [host, index] : heartbeat_ports_) send_frame({index});
    });
    receive_frames();
    worker_.run_event_loop([this](const Json& command) {
      for (PortLink& link : ports_.at(command.at("index")).links) {
        if (link.index != command.at("link")) continue;
        if (command.contains("blocked")) link.direction.set_blocked(command.at("blocked"));
        if (command.contains("attributes"))
          link.direction.set_attributes(command.at("attributes").get<LinkAttributes>());
      }
    });
  }

 private:
  /// The direction of a link whose frames arrive on one port.
  struct PortLink {
    int peer_index;
    int index;
    LinkDirection direction;
  };

  struct Port {
    ScenarioNodeId sender = 0;
    /// Only a port on a shared segment has several.
    std::vector<PortLink> links;
    bool is_shared = false;
    /// Set if the links of the segment share their airtime.
    Medium* medium = nullptr;
    TransmitQueue queue;
    /// The source of the last frame, if `is_shared`.
    MacAddress sender_address{};
    /// Set if the interface is a tunnel.
    std::optional<int> remote_host{};
  };

  struct DelayedFrame {
    int interface_index;
    OffloadHeader offload{};
    std::vector<std::uint8_t> bytes{};
    /// The lag of a flow packet that is sent on time.
    std::optional<double> lag_s{};
  };

  void receive_frames() {
    int count = 0;
    for (; count < kReceiveBatchSize; ++count) {
      const Reception reception = receive_packet(socket_.native_handle(), buffer_);
      if (reception.bytes.empty()) break;
      measure_backlog(reception.wait_s);
      const int index = reinterpret_cast<const sockaddr_ll&>(reception.source).sll_ifindex;
      if (const auto port = ports_.find(index); port != ports_.end())
        forward_frame(port->second, reception.bytes, reception.wait_s);
    }
    send_due_frames();
    if (count == 0 || !can_sleep_) {
      schedule_next_frame();
      socket_.async_wait(asio::posix::descriptor_base::wait_read,
                         [this](std::error_code) { receive_frames(); });
      return;
    }
    if (count < kReceiveBatchSize) std::this_thread::sleep_for(kPassInterval);
    asio::post(worker_.get_context(), [this] { receive_frames(); });
  }

  void record_overflow(const Port& port, const PortLink& link, const FrameInfo& frame) {
    if (!frame.is_flow()) return;
    const std::string detail = "on link " + std::to_string(link.index) + ", with a lag of " +
                               std::to_string(std::lround(frame.lag_s * 1000)) + " ms";
    const Json line{{"type", "event"},          {"t", worker_.get_time()}, {"node", port.sender},
                    {"kind", "queue_overflow"}, {"detail", detail},        {"value", 0}};
    record_.write_line(line.dump());
  }

  void measure_backlog(double backlog_s) {
    constexpr double kMinIncreaseS = 0.01;
    // A frame of the set-up waits until the run starts.
    if (backlog_s < max_backlog_s_ + kMinIncreaseS || backlog_s > worker_.get_time()) return;
    max_backlog_s_ = backlog_s;
    const Json line{
        {"type", "metric"}, {"t", worker_.get_time()}, {"name", "relay_backlog_max_s"}, {"value", backlog_s}};
    record_.write_line(line.dump());
  }

  /// `lag_s` is the time since the frame reached the socket.
  void forward_frame(Port& port, std::span<const std::uint8_t> bytes, double lag_s) {
    const double now_s = worker_.get_time();
    const auto offload = take_header<OffloadHeader>(bytes);
    if (port.remote_host) {
      if (bytes.size() < sizeof(TunnelHeader)) return;
      lag_s = tunnels_.receive_header(port.links.front().index, *port.remote_host,
                                      take_header<TunnelHeader>(bytes), now_s);
      if (bytes.empty()) return;
    }
    FrameInfo frame = classify_frame(bytes);
    frame.lag_s = lag_s + (frame.is_flow() ? read_lag_s(bytes) : 0);
    std::span<const std::uint8_t> addresses = bytes;
    const auto destination = take_header<MacAddress>(addresses);
    if (port.is_shared) port.sender_address = take_header<MacAddress>(addresses);
    // The copies of a multicast share one transmission.
    std::optional<Transmission> transmission;
    for (PortLink& link : port.links) {
      if (port.is_shared && !frame.is_multicast && ports_.at(link.peer_index).sender_address != destination)
        continue;
      if (port.medium != nullptr && !transmission) {
        transmission = link.direction.take_airtime(frame, *port.medium, port.queue, now_s, generator_);
        if (!transmission) {
          record_overflow(port, link, frame);
          return;
        }
      }
      const Delivery delivery = transmission
                                    ? link.direction.propagate_frame(frame, now_s, *transmission, generator_)
                                    : link.direction.transmit_frame(frame, now_s, generator_);
      if (delivery.has_overflowed) record_overflow(port, link, frame);
      if (delivery.transmission.is_admitted_for_lag && frame.is_flow()) ++lag_admission_count_;
      for (int copy = 0; copy < delivery.copy_count; ++copy) {
        queue_.emplace(
            now_s + delivery.delay_s,
            DelayedFrame{link.peer_index,
                         offload,
                         {bytes.begin(), bytes.end()},
                         frame.is_flow() ? std::optional(delivery.transmission.lag_s) : std::nullopt});
      }
    }
  }

  void send_frame(DelayedFrame frame) {
    const Port& port = ports_.at(frame.interface_index);
    TunnelHeader header;
    if (port.remote_host) {
      header = tunnels_.create_header(port.links.front().index, worker_.get_time());
      complete_checksum(std::exchange(frame.offload, {}), frame.bytes);
    }
    std::array parts{iovec{&frame.offload, sizeof frame.offload},
                     iovec{&header, port.remote_host ? sizeof header : 0},
                     iovec{frame.bytes.data(), frame.bytes.size()}};
    sockaddr_ll destination{.sll_family = AF_PACKET, .sll_ifindex = frame.interface_index};
    const msghdr message{.msg_name = &destination,
                         .msg_namelen = sizeof destination,
                         .msg_iov = parts.data(),
                         .msg_iovlen = parts.size()};
    // Sending fails if the port went down meanwhile; the frame is then lost with the link.
    sendmsg(socket_.native_handle(), &message, MSG_DONTWAIT);
  }

  void send_due_frames() {
    while (!queue_.empty() && queue_.begin()->first <= worker_.get_time()) {
      const auto entry = queue_.extract(queue_.begin());
      DelayedFrame& frame = entry.mapped();
      if (frame.lag_s) write_lag_s(frame.bytes, *frame.lag_s + worker_.get_time() - entry.key());
      send_frame(std::move(frame));
    }
  }

  void schedule_next_frame() {
    if (queue_.empty()) return;
    const std::chrono::duration<double> delay(queue_.begin()->first - worker_.get_time());
    timer_.expires_after(std::chrono::ceil<std::chrono::microseconds>(delay));
    timer_.async_wait([this](std::error_code error) {
      if (error) return;
      send_due_frames();
      schedule_next_frame();
    });
  }

  void record_measurements() {
    const double now_s = worker_.get_time();
    for (const Json& line : tunnels_.take_lines(now_s)) record_.write_line(line.dump());
    if (const auto count = std::exchange(lag_admission_count_, 0); count > 0) {
      const Json line{{"type", "counter"}, {"t", now_s}, {"name", "lag_admissions"}, {"count", count}};
      record_.write_line(line.dump());
    }
    for (auto& [index, port] : ports_) {
      for (PortLink& link : port.links) {
        const auto byte_count = link.direction.take_control_byte_count(now_s);
        // A shard is set up before the start time, and the record has no negative times.
        if (byte_count == 0 || now_s < 0) continue;
        const Json line{{"type", "control"},
                        {"t", now_s},
                        {"node", port.sender},
                        {"link", link.index},
                        {"byte_count", byte_count}};
        record_.write_line(line.dump());
      }
    }
    record_.flush_lines();
  }

  /// Loss that the scenario does not specify would be attributed to the daemons, so it ends the run.
  void check_overflow() {
    tpacket_stats statistics{};
    socklen_t size = sizeof statistics;
    check_result(getsockopt(socket_.native_handle(), SOL_PACKET, PACKET_STATISTICS, &statistics, &size),
                 "PACKET_STATISTICS");
    if (statistics.tp_drops == 0) return;
    throw std::runtime_error("the receive buffer overflowed by " + std::to_string(statistics.tp_drops) +
                             " frames; run as root, raise net.core.rmem_max or send less traffic");
  }

  Worker& worker_;
  LineWriter record_;
  asio::posix::stream_descriptor socket_{
      worker_.get_context(),
      check_result(socket(AF_PACKET, SOCK_RAW, htons(ETH_P_ALL)), "open a packet socket")};
  asio::steady_timer timer_{worker_.get_context()};
  std::mt19937_64 generator_{std::random_device{}()};
  /// By interface index.
  std::unordered_map<int, Port> ports_;
  /// By segment.
  std::map<std::uint32_t, Medium> media_;
  /// The interface index of one tunnel to each remote host.
  std::map<int, int> heartbeat_ports_;
  TunnelMeter tunnels_;
  bool can_sleep_ = true;
  std::uint64_t lag_admission_count_ = 0;
  double max_backlog_s_ = 0;
  /// By delivery time.
  std::multimap<double, DelayedFrame> queue_;
  std::array<std::uint8_t, 1 << 17> buffer_{};
};

void run_relay(Worker& worker) {
  Relay relay(worker);
  worker.wait_for_origin();
  relay.relay_until_input_ends();
}

}  // namespace
}  // namespace vento::lab

int main() { return vento::lab::run_worker(vento::lab::run_relay); }

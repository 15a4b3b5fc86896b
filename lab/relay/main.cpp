// vento-lab-relay applies the attributes of many links. It runs in a namespace that holds one port (a veth or
// VXLAN device) for each link end, and copies frames between the two ports of a link with one packet socket.
#include <linux/if_packet.h>
#include <net/ethernet.h>
#include <netinet/in.h>

#include <map>

#include "relay/link_direction.hpp"
#include "support/line_writer.hpp"
#include "support/worker.hpp"

namespace vento::lab {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LinkAttributes, rate_kbit, delay_ms, loss_percent,
                                                multicast_loss_percent, reorder_percent, duplicate_percent)

namespace {

using namespace std::chrono_literals;

constexpr int kReceiveBufferSize = 1 << 26;
/// veth leaves checksums to the receiver. The virtio_net_hdr before each frame carries that state across.
constexpr std::size_t kOffloadHeaderSize = 10;
/// Frames read before timers and commands get their turn.
constexpr int kReceiveBatchSize = 64;

class Relay {
 public:
  explicit Relay(Worker& worker) : worker_(worker), record_(worker.get_config().at("record")) {
    for (const Json& item : worker.get_config().at("ports")) {
      Port port{item.at("peer_index"), item.at("node"), item.at("link"),
                LinkDirection(item.at("attributes").get<LinkAttributes>())};
      ports_.emplace(item.at("index"), port);
    }
    const int enabled = 1;
    for (const int option : {PACKET_VNET_HDR, PACKET_IGNORE_OUTGOING}) {
      check_result(setsockopt(socket_.native_handle(), SOL_PACKET, option, &enabled, sizeof enabled),
                   "configure the packet socket");
    }
    set_receive_buffer_size(socket_.native_handle(), kReceiveBufferSize);
  }

  void relay_until_input_ends() {
    worker_.schedule_periodic(20ms, [this] { record_control_bytes(); });
    worker_.schedule_periodic(1s, [this] { check_overflow(); });
    receive_frames();
    worker_.run_event_loop([this](const Json& command) {
      ports_.at(command.at("index")).direction.set_blocked(command.at("blocked"));
    });
  }

 private:
  /// The direction of a link whose frames arrive on one interface.
  struct Port {
    int peer_index;
    ScenarioNodeId sender;
    int link;
    LinkDirection direction;
  };

  struct DelayedFrame {
    int interface_index;
    std::vector<std::uint8_t> bytes;
  };

  void receive_frames() {
    for (int count = 0; count < kReceiveBatchSize; ++count) {
      sockaddr_ll source{};
      socklen_t source_size = sizeof source;
      const auto size = recvfrom(socket_.native_handle(), buffer_.data(), buffer_.size(), MSG_DONTWAIT,
                                 reinterpret_cast<sockaddr*>(&source), &source_size);
      if (size < 0 && errno == EAGAIN) break;
      const auto bytes = std::span(buffer_).first(check_result(size, "receive a frame"));
      if (const auto port = ports_.find(source.sll_ifindex); port != ports_.end()) {
        forward_frame(port->second, bytes);
      }
    }
    socket_.async_wait(asio::posix::descriptor_base::wait_read,
                       [this](std::error_code) { receive_frames(); });
  }

  void forward_frame(Port& port, std::span<const std::uint8_t> bytes) {
    const double now_s = worker_.get_time();
    const Delivery delivery =
        port.direction.transmit_frame(classify_frame(bytes.subspan(kOffloadHeaderSize)), now_s, generator_);
    for (int copy = 0; copy < delivery.copy_count; ++copy) {
      const auto entry = queue_.emplace(now_s + delivery.delay_s,
                                        DelayedFrame{port.peer_index, {bytes.begin(), bytes.end()}});
      if (entry == queue_.begin()) send_due_frames();
    }
  }

  void send_due_frames() {
    while (!queue_.empty() && queue_.begin()->first <= worker_.get_time()) {
      const DelayedFrame& frame = queue_.begin()->second;
      const sockaddr_ll destination{.sll_family = AF_PACKET, .sll_ifindex = frame.interface_index};
      // Sending fails if the port went down meanwhile; the frame is then lost with the link.
      sendto(socket_.native_handle(), frame.bytes.data(), frame.bytes.size(), MSG_DONTWAIT,
             reinterpret_cast<const sockaddr*>(&destination), sizeof destination);
      queue_.erase(queue_.begin());
    }
    if (queue_.empty()) return;
    const std::chrono::duration<double> delay(queue_.begin()->first - worker_.get_time());
    timer_.expires_after(std::chrono::ceil<std::chrono::microseconds>(delay));
    timer_.async_wait([this](std::error_code error) {
      if (!error) send_due_frames();
    });
  }

  void record_control_bytes() {
    for (auto& [index, port] : ports_) {
      const auto byte_count = port.direction.take_control_byte_count();
      // A shard is set up before the start time, and the record has no negative times.
      if (byte_count == 0 || worker_.get_time() < 0) continue;
      const Json line{{"type", "control"},
                      {"t", worker_.get_time()},
                      {"node", port.sender},
                      {"link", port.link},
                      {"byte_count", byte_count}};
      record_.write_line(line.dump());
    }
    record_.flush();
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

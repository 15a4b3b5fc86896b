#include "os/netlink_socket.hpp"

#include <linux/filter.h>

#include <algorithm>
#include <cstddef>

#include "base/invariant.hpp"
#include "os/sockets.hpp"

namespace vento {
namespace {

constexpr std::size_t kMaxRequestSize = 2048;
/// The error replies to one batch must fit the default receive buffer.
constexpr std::size_t kMaxBatchSize = 3328 + kMaxRequestSize;
/// The kernel fills at most 8 KiB per datagram unless the reader offers more.
constexpr std::size_t kReceiveSize = 16384;
constexpr int kSubscriptionBufferSize = 512 << 10;

FileDescriptor open_netlink_socket(int protocol, std::uint32_t groups) {
  FileDescriptor socket = open_socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK, protocol);
  check_system_call(bind_socket(socket, sockaddr_nl{.nl_family = AF_NETLINK, .nl_groups = groups}),
                    "cannot bind a netlink socket");
  return socket;
}

/// Reads until the queue is empty; each read also continues a dump. Returns false after an overrun.
bool receive_messages(const FileDescriptor& socket, const NetlinkHandler& handler,
                      std::size_t max_count = SIZE_MAX) {
  alignas(nlmsghdr) std::array<char, kReceiveSize> buffer;
  bool is_complete = true;
  for (std::size_t count = 0; count < max_count;) {
    auto size = static_cast<int>(recv(socket.get(), buffer.data(), buffer.size(), 0));
    if (size < 0 && errno != ENOBUFS) return is_complete;
    if (size < 0) is_complete = false;
    for (const auto* message = reinterpret_cast<const nlmsghdr*>(buffer.data()); mnl_nlmsg_ok(message, size);
         message = mnl_nlmsg_next(message, &size)) {
      handler(*message);
      ++count;
    }
  }
  return is_complete;
}

}  // namespace

NetlinkAttributes::NetlinkAttributes(const nlmsghdr& message, std::size_t header_size)
    : bytes_(static_cast<const std::uint8_t*>(mnl_nlmsg_get_payload_offset(&message, header_size)),
             static_cast<const std::uint8_t*>(mnl_nlmsg_get_payload_tail(&message))) {}

ByteSpan NetlinkAttributes::get_bytes(std::uint16_t type) const {
  for (ByteSpan rest = bytes_; !rest.empty();) {
    const auto* attribute = reinterpret_cast<const nlattr*>(rest.data());
    if (!mnl_attr_ok(attribute, static_cast<int>(rest.size()))) break;
    if (mnl_attr_get_type(attribute) == type)
      return rest.subspan(MNL_ATTR_HDRLEN, mnl_attr_get_payload_len(attribute));
    rest = rest.subspan(std::min<std::size_t>(rest.size(), MNL_ALIGN(attribute->nla_len)));
  }
  return {};
}

std::string NetlinkAttributes::get_string(std::uint16_t type) const {
  const ByteSpan bytes = get_bytes(type);
  return {bytes.begin(), std::find(bytes.begin(), bytes.end(), 0)};
}

NetlinkClient::NetlinkClient(int protocol)
    : socket_(open_netlink_socket(protocol, 0)), max_batch_size_(kMaxBatchSize) {}

NetlinkClient::NetlinkClient(int protocol, std::size_t max_batch_size)
    : socket_(open_netlink_socket(protocol, 0)), max_batch_size_(max_batch_size) {
  set_buffer_sizes(socket_, static_cast<int>(max_batch_size));
}

void NetlinkClient::enable_dump_filters() {
  set_socket_option(socket_, SOL_NETLINK, NETLINK_GET_STRICT_CHK, 1);
}

std::uint32_t NetlinkClient::get_port_id() const {
  sockaddr_nl address{};
  socklen_t size = sizeof(address);
  check_system_call(getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
  return address.nl_pid;
}

nlmsghdr& NetlinkClient::start_message(std::uint16_t type, std::uint16_t flags) {
  finish_message();
  if (batch_.size() + kMaxRequestSize > max_batch_size_) send_batch({});
  batch_.resize(batch_.size() + kMaxRequestSize);
  open_message_ = mnl_nlmsg_put_header(&batch_[batch_.size() - kMaxRequestSize]);
  open_message_->nlmsg_type = type;
  open_message_->nlmsg_flags = NLM_F_REQUEST | flags;
  open_message_->nlmsg_seq = errors_.size();
  errors_.push_back(0);
  return *open_message_;
}

void NetlinkClient::finish_message() {
  if (open_message_ == nullptr) return;
  assert_invariant(open_message_->nlmsg_len <= kMaxRequestSize, "a netlink request fits its buffer");
  batch_.resize(batch_.size() - kMaxRequestSize + open_message_->nlmsg_len);
  open_message_ = nullptr;
}

void NetlinkClient::send_batch(const NetlinkHandler& handler, std::size_t max_reply_count) {
  finish_message();
  if (batch_.empty()) return;
  const auto handle_reply = [&](const nlmsghdr& reply) {
    if (reply.nlmsg_seq >= errors_.size()) return;
    int& error = errors_[reply.nlmsg_seq];
    if ((reply.nlmsg_flags & NLM_F_DUMP_INTR) != 0) error = EINTR;
    if (reply.nlmsg_type == NLMSG_ERROR || reply.nlmsg_type == NLMSG_DONE) {
      if (get_header<int>(reply) < 0) error = -get_header<int>(reply);
    } else if (handler) {
      handler(reply);
    }
  };
  // Without its reply the outcome of a request is unknown, so a transport error fails every request.
  if (send(socket_.get(), batch_.data(), batch_.size(), 0) < 0) {
    std::fill(errors_.begin(), errors_.end(), errno);
  } else if (!receive_messages(socket_, handle_reply, max_reply_count)) {
    std::fill(errors_.begin(), errors_.end(), ENOBUFS);
  }
  batch_.clear();
}

std::vector<int> NetlinkClient::send_requests() {
  send_batch({});
  return std::exchange(errors_, {});
}

int NetlinkClient::send_query(const NetlinkHandler& handler, std::size_t max_reply_count) {
  send_batch(handler, max_reply_count);
  return std::exchange(errors_, {}).back();
}

NetlinkSubscription::NetlinkSubscription(std::uint32_t groups, std::uint32_t ignored_port_id,
                                         std::uint16_t ignored_type)
    : socket_(open_netlink_socket(NETLINK_ROUTE, groups)) {
  set_buffer_sizes(socket_, kSubscriptionBufferSize);
  // Classic BPF loads big-endian values, and netlink headers are in host byte order.
  auto instructions = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(nlmsghdr, nlmsg_pid)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, htonl(ignored_port_id), 4, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 0, 2),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, offsetof(nlmsghdr, nlmsg_type)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, htons(ignored_type), 1, 0),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
      BPF_STMT(BPF_RET | BPF_K, 0),
  });
  set_socket_option(socket_, SOL_SOCKET, SO_ATTACH_FILTER,
                    sock_fprog{instructions.size(), instructions.data()});
}

NetlinkSubscription::NetlinkSubscription(std::uint32_t generic_group)
    : socket_(open_netlink_socket(NETLINK_GENERIC, 0)) {
  set_socket_option(socket_, SOL_NETLINK, NETLINK_ADD_MEMBERSHIP, generic_group);
}

bool NetlinkSubscription::receive_notifications(const NetlinkHandler& handler) {
  return receive_messages(socket_, handler);
}

}  // namespace vento

#include "recorder/subscription.hpp"

#include <fcntl.h>
#include <linux/net_namespace.h>
#include <linux/rtnetlink.h>

#include <cstring>

#include "support/system.hpp"

namespace vento::lab {

Subscription::Subscription() : socket_(mnl_socket_open(NETLINK_ROUTE), &mnl_socket_close) {
  check_result(socket_ ? 0 : -1, "open an rtnetlink socket");
  check_result(mnl_socket_bind(socket_.get(), RTMGRP_IPV6_IFADDR | RTMGRP_IPV6_ROUTE, MNL_SOCKET_AUTOPID),
               "subscribe to rtnetlink");
}

void Subscription::add_namespace(const std::string& path, int namespace_id) {
  int enabled = 1;
  check_result(mnl_socket_setsockopt(socket_.get(), NETLINK_LISTEN_ALL_NSID, &enabled, sizeof enabled),
               "NETLINK_LISTEN_ALL_NSID");
  const FileDescriptor file(path, O_RDONLY);
  nlmsghdr* request = mnl_nlmsg_put_header(buffer_.data());
  request->nlmsg_type = RTM_NEWNSID;
  request->nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK;
  mnl_nlmsg_put_extra_header(request, sizeof(rtgenmsg));
  mnl_attr_put_u32(request, NETNSA_FD, file.get());
  mnl_attr_put_u32(request, NETNSA_NSID, namespace_id);
  check_result(mnl_socket_sendto(socket_.get(), request, request->nlmsg_len), "send RTM_NEWNSID");
  const auto size = check_result(mnl_socket_recvfrom(socket_.get(), buffer_.data(), buffer_.size()),
                                 "receive the reply to RTM_NEWNSID");
  check_result(mnl_cb_run(buffer_.data(), size, 0, 0, nullptr, nullptr), "RTM_NEWNSID");
}

std::optional<Notification> Subscription::receive_notification() {
  // mnl_socket_recvfrom discards the control message that names the namespace.
  iovec data{buffer_.data(), buffer_.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{
      .msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const auto size = recvmsg(get_descriptor(), &header, MSG_DONTWAIT);
  if (size < 0 && errno == EAGAIN) return std::nullopt;
  if ((size < 0 && errno == ENOBUFS) || (header.msg_flags & MSG_TRUNC) != 0) {
    throw std::runtime_error(
        "the kernel dropped address or route events; run as root, raise net.core.rmem_max or use fewer "
        "nodes");
  }
  check_result(size, "receive from rtnetlink");

  // The kernel sends each notification as a datagram of its own.
  Notification notification{static_cast<const nlmsghdr*>(data.iov_base)};
  if (const cmsghdr* item = CMSG_FIRSTHDR(&header); item != nullptr) {
    std::memcpy(&notification.namespace_id.emplace(), CMSG_DATA(item), sizeof(int));
  }
  return notification;
}

}  // namespace vento::lab

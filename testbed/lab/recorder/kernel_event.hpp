// Translation of rtnetlink notifications into `address` and `route` lines of the record.
#pragma once

#include <linux/netlink.h>

#include "recorder/segment_table.hpp"

namespace vento::lab {

struct EventContext {
  std::int64_t node = 0;
  double time_s = 0;
  /// Addresses and routes outside it are not recorded.
  Ipv6Prefix address_space;
  /// Bounds the age of the notification.
  double delay_s = 0;
  /// All notifications of the run are read in their true order.
  bool is_ordered = false;
};

/// Each returns no value if `message` is of another type or is not recorded.
std::optional<std::string> format_address_event(const nlmsghdr& message, const EventContext& context);
std::optional<std::string> format_stable_address_event(const nlmsghdr& message, const EventContext& context);
std::optional<std::string> format_route_event(const nlmsghdr& message, const EventContext& context,
                                              const SegmentTable& segments);

/// Passes the address of `message`, if it announces one, to `segments`.
void update_segments(const nlmsghdr& message, SegmentTable& segments);

}  // namespace vento::lab

#include "kernel/kernel.hpp"

#include <gtest/gtest.h>
#include <linux/capability.h>
#include <sched.h>
#include <sys/syscall.h>

#include <thread>

#include "os/clock.hpp"

namespace vento {
namespace {

/// Without its capabilities, every netlink change of the process fails.
void set_capabilities_effective(bool is_effective) {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, 2> sets{};
  check_system_call(syscall(SYS_capget, &header, sets.data()), "capget");
  for (auto& set : sets) set.effective = is_effective ? set.permitted : 0;
  check_system_call(syscall(SYS_capset, &header, sets.data()), "capset");
}

Locator make_locator(Position position, Duration lifetime, bool preferred = true) {
  return {.address = Prefix{1, {position}, 0}.to_ipv6().address,
          .deadline = read_clock() + lifetime,
          .preferred = preferred};
}

/// Each test has its own network namespace.
class KernelTest : public testing::Test {
 protected:
  KernelTest() {
    if (unshare(CLONE_NEWNET) < 0) check_system_call(unshare(CLONE_NEWUSER | CLONE_NEWNET), "unshare");
    rtnetlink.emplace();
    restart_daemon();
  }

  InheritedState restart_daemon() { return kernel.emplace().adopt_state({}); }
  void set_locators(std::vector<Locator> locators) {
    kernel->get_locator_table().set_locators(std::move(locators));
  }
  void wait_for_activation() {
    const Instant deadline = read_clock() + 30s;
    while (kernel->get_locator_table().is_activation_pending() && read_clock() < deadline) {
      std::this_thread::sleep_for(1ms);
      kernel->receive_notifications(read_clock());
      // The kernel announces a route before lookups can find it, but holds the table's lock until they can.
      // A dump waits for that lock, and not for an activation that has yet to start.
      rtnetlink->dump_entries<RouteEntry>();
    }
  }
  std::map<Ipv6Address, AddressEntry> dump_locators() {
    std::map<Ipv6Address, AddressEntry> locators;
    const auto addresses = rtnetlink->dump_entries<AddressEntry>();
    for (const AddressEntry& entry : *addresses) {
      if (KernelLocatorTable::is_locator(entry)) locators[entry.address] = entry;
    }
    return locators;
  }

  std::optional<Rtnetlink> rtnetlink;
  std::optional<Kernel> kernel;
};

TEST_F(KernelTest, LifetimesNeverExceedDeadlines) {
  const Locator preferred = make_locator(1, 100s);
  const Locator deprecated = make_locator(2, 50s, false);
  set_locators({preferred, deprecated, make_locator(3, 900ms), make_locator(4, -1h)});
  const auto installed = dump_locators();
  ASSERT_EQ(installed.size(), 2U);
  EXPECT_LT(installed.at(preferred.address).valid_seconds, 100U);
  EXPECT_EQ(installed.at(deprecated.address).preferred_seconds, 0U);

  const auto inherited = restart_daemon().locators;
  ASSERT_EQ(inherited.size(), 2U);
  EXPECT_EQ(inherited[0].address, preferred.address);
  EXPECT_LE(inherited[0].deadline, preferred.deadline);
  EXPECT_GT(inherited[0].deadline, preferred.deadline - 5s);
}

TEST_F(KernelTest, RewrittenInheritedLifetimeOmitsWhatAStalledInstallationMayHaveAdded) {
  set_locators({make_locator(1, 100s, false), make_locator(2, 10s)});
  // A restart reinstalls a locator that has no local route yet.
  wait_for_activation();
  std::vector<Locator> inherited = restart_daemon().locators;
  ASSERT_EQ(inherited.size(), 2U);
  std::swap(inherited[0].preferred, inherited[1].preferred);
  set_locators(inherited);
  EXPECT_LE(dump_locators().at(inherited[1].address).valid_seconds, 85U);
  EXPECT_TRUE(dump_locators().contains(inherited[0].address));

  set_locators({make_locator(1, 200s)});
  EXPECT_GT(dump_locators().at(inherited[1].address).valid_seconds, 185U);
}

TEST_F(KernelTest, NewLocatorIsLocalOnceNoActivationIsPending) {
  set_locators({make_locator(0, 100s)});
  for (Position position = 1; position < 50; ++position) {
    const Locator locator = make_locator(position, 100s);
    set_locators({locator});
    wait_for_activation();
    ASSERT_TRUE(rtnetlink->is_local_address(locator.address));
  }
  EXPECT_EQ(dump_locators().size(), 1U);
}

TEST_F(KernelTest, FailedRemovalIsPendingUntilARetrySucceeds) {
  set_locators({make_locator(1, 100s)});
  set_capabilities_effective(false);
  set_locators({});
  EXPECT_TRUE(kernel->poll(read_clock()).has_value());
  EXPECT_TRUE(kernel->poll(kernel->get_next_deadline()).has_value());
  set_capabilities_effective(true);
  EXPECT_FALSE(kernel->get_locator_table().get_pending_removals().empty());
  EXPECT_LT(kernel->get_next_deadline(), read_clock() + 1s);

  EXPECT_EQ(kernel->poll(kernel->get_next_deadline()), std::nullopt);
  EXPECT_TRUE(kernel->get_locator_table().get_pending_removals().empty());
  EXPECT_TRUE(dump_locators().empty());
}

TEST_F(KernelTest, LargeBatchIsInheritedWithoutForbiddenPrefixes) {
  std::vector<KernelRoute> routes;
  for (NetworkId network_id = 1; network_id <= 2000; ++network_id)
    routes.push_back({Prefix{network_id}.to_ipv6()});
  kernel->get_route_table().replace_routes(routes);
  kernel->get_route_table().replace_routes({{{{0xfc, 1}, 64}}, {{{0xfe, 0x80}, 64}}, {{{0xfd, 0x76}, 17}}});
  EXPECT_EQ(restart_daemon().routes, routes);
}

TEST_F(KernelTest, ActivationIsPendingUntilTheLocatorIsLocal) {
  const Locator locator = make_locator(1, 100s);
  set_capabilities_effective(false);
  set_locators({locator});
  EXPECT_TRUE(kernel->poll(read_clock()).has_value());
  set_capabilities_effective(true);
  EXPECT_TRUE(kernel->get_locator_table().is_activation_pending());

  EXPECT_EQ(kernel->poll(kernel->get_next_deadline()), std::nullopt);
  wait_for_activation();
  EXPECT_FALSE(kernel->get_locator_table().is_activation_pending());
  EXPECT_TRUE(rtnetlink->is_local_address(locator.address));
}

TEST_F(KernelTest, AnotherLocatorIsPreferredIfThePreferredOneIsAboutToExpire) {
  std::vector locators{make_locator(1, 0s), make_locator(2, 100s)};
  locators[0].preferred = true;
  locators[1].preferred = false;
  set_locators(locators);
  EXPECT_GT(dump_locators().at(locators[1].address).preferred_seconds, 0U);
}

TEST_F(KernelTest, AnotherLocatorBecomesPreferredBeforeTheKernelExpiresThePreferredOne) {
  const std::vector locators{make_locator(1, 1500ms), make_locator(2, 100s, false)};
  set_locators(locators);
  std::this_thread::sleep_for(500ms);
  kernel->poll(read_clock());
  EXPECT_GT(dump_locators().at(locators[1].address).preferred_seconds, 0U);
  EXPECT_EQ(kernel->get_locator_table().get_substitution_time(), kNever);
}

TEST_F(KernelTest, WithdrawnLocatorHasNoPendingActivation) {
  set_capabilities_effective(false);
  set_locators({make_locator(1, 100s)});
  set_capabilities_effective(true);
  set_locators({});
  EXPECT_FALSE(kernel->get_locator_table().is_activation_pending());
}

TEST_F(KernelTest, ARefusedRouteDropsItsPacketsInsteadOfTakingAnotherRoute) {
  // The kernel refuses a gateway on the loopback interface.
  const KernelRoute route{Prefix{1}.to_ipv6(), kLoopbackIndex, {0xfe, 0x80, 1}};
  rtnetlink->queue_link_up(kLoopbackIndex);
  rtnetlink->commit_changes();
  restart_daemon();
  ASSERT_TRUE(kernel->get_links().at(kLoopbackIndex).is_up);
  kernel->get_route_table().replace_routes({route});
  EXPECT_EQ(restart_daemon().routes, std::vector{KernelRoute{route.prefix}});
}

TEST_F(KernelTest, GroupRouteIsWrittenAfterItsChildrenAndRemovedBeforeThem) {
  const Ipv6Prefix group = Prefix{1}.to_ipv6();
  const Ipv6Prefix child = Prefix{1, {1}, 0}.to_ipv6();
  NetlinkSubscription subscription(RTMGRP_IPV6_ROUTE, rtnetlink->get_port_id(), RTM_NEWNEIGH);
  kernel->get_route_table().replace_routes({{group}, {child}});
  kernel->get_route_table().remove_routes({child, group});
  std::vector<Ipv6Prefix> changed_prefixes;
  subscription.receive_notifications([&](const nlmsghdr& message) {
    const auto route = RouteEntry::parse_message(message);
    if (route && route->protocol == kRouteProtocol) changed_prefixes.push_back(route->prefix);
  });
  EXPECT_EQ(changed_prefixes, (std::vector{child, group, group, child}));
}

}  // namespace
}  // namespace vento

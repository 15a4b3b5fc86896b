// The entries of a run record, and their JSON Lines form. docs/record-format.md defines each of them.
#pragma once

#include <functional>
#include <memory>
#include <variant>

#include "address/prefix.hpp"
#include "scenario/scenario.hpp"

namespace vento {

class ScenarioIndex;

struct RunEntry {
  std::string runner;
  /// "vento", "babeld" or "yggdrasil".
  std::string daemon = "vento";
  /// Bounds the error of any entry's time.
  Duration uncertainty{};
  /// Bounds the additional delay of an IdentitiesEntry.
  Duration identity_uncertainty{};
  std::vector<std::string> unapplied_link_attributes;
  /// The part of `uncertainty` that is the clock error of a host; 0 if the run has one host.
  Duration clock_uncertainty{};
};

struct InterfaceEntry {
  NodeIndex node = 0;
  InterfaceIndex index = 0;
  LinkIndex link = 0;
};

struct TimeZeroEntry {};

struct AddressEntry {
  NodeIndex node = 0;
  Ipv6Address address{};
  bool present = true;
  bool preferred = true;
  /// Bounds how late the entry was stamped.
  Duration delay{};
  /// The address entries of the run are in their true order, whatever their delays.
  bool is_ordered = false;
};

struct GroupsEntry {
  NodeIndex node = 0;
  Ipv6Address address{};
  GroupIds group_ids{};
};

struct RouteEntry {
  NodeIndex node = 0;
  Ipv6Prefix prefix;
  bool present = true;
  /// 0 for an `unreachable` route.
  InterfaceIndex index = 0;
};

/// Replaces all connectivity identities of `node`.
struct IdentitiesEntry {
  NodeIndex node = 0;
  std::vector<std::vector<GroupId>> identities;
};

struct EventEntry {
  NodeIndex node = 0;
  std::string kind;
  std::string detail;
  std::int64_t value = 0;
};

/// Packets of Scenario::flows[flow] that were sent at the entry's time, or up to 100 ms later.
struct FlowEntry {
  std::uint32_t flow = 0;
  std::uint32_t sent_count = 1;
  /// Excludes packets dropped by a link's configured loss.
  std::uint32_t lost_count = 0;
  /// Further packets that waited for a lookup for longer than kMaxStableDelay. They prolong an outage.
  std::uint32_t late_count = 0;
  /// The packets went to the target's stable address, and not to its locator.
  bool is_stable = false;
};

/// Round trips of the internet flow Scenario::flows[flow], started at the entry's time or up to 100 ms later.
struct InternetFlowEntry {
  std::uint32_t flow = 0;
  std::uint32_t sent_count = 1;
  /// Excludes packets dropped by a link's configured loss.
  std::uint32_t lost_count = 0;
};

/// How the daemon of `node` spent the `duration` before the entry's time, on a CPU of its `cpu_mips`.
struct CpuEntry {
  NodeIndex node = 0;
  Duration duration{};
  /// In user space, and in the system calls that have no member of their own.
  Duration compute_time{};
  Duration send_time{};
  Duration netlink_time{};
  Duration disk_time{};
  /// The daemon had work, but its host ran something else. This is not load.
  Duration stolen_time{};
};

/// One probe round from `source` to all locators of the migrating node `target`.
struct MoverProbeEntry {
  NodeIndex source = 0;
  NodeIndex target = 0;
  bool answered = true;
};

/// A packet probe between a sampled pair of nodes.
struct ProbeEntry {
  NodeIndex source = 0;
  NodeIndex target = 0;
  bool answered = true;
};

/// Control bytes that `node` sent on a rate-limited link since the previous entry for that direction.
struct ControlEntry {
  NodeIndex node = 0;
  LinkIndex link = 0;
  std::uint64_t byte_count = 0;
};

/// Control bytes sent on `direction_count` link directions during an idle interval of length `duration`.
struct IdleControlEntry {
  std::uint64_t byte_count = 0;
  std::uint64_t direction_count = 0;
  Duration duration{};
};

struct ResourcesEntry {
  std::uint64_t rss_max_kib = 0;
  double host_cpu_percent = 0;
};

/// A runner's own measurement. The largest value becomes the report field `name`.
struct MetricEntry {
  std::string name;
  double value = 0;
};

/// An increment of the report's `counters[name]`.
struct CounterEntry {
  std::string name;
  std::uint64_t count = 0;
};

/// `source` starts to send to the stable address of `target`, or the first such packet has arrived.
struct StableProbeEntry {
  NodeIndex source = 0;
  NodeIndex target = 0;
  bool arrived = false;
};

using HostIndex = std::uint32_t;

/// The following entries of the same file have the times of this host's clock.
struct HostEntry {
  HostIndex index = 0;
};

/// The range of arrival time minus send time, each by its own host's clock, of the frames from `sender`.
struct TunnelEntry {
  HostIndex sender = 0;
  Duration min_delay{};
  Duration max_delay{};
};

/// Only advances the time. `vento-check --follow` answers it with a progress line.
struct QueryEntry {};

struct EndEntry {};

using EntryBody =
    std::variant<RunEntry, InterfaceEntry, TimeZeroEntry, Operation, AddressEntry, GroupsEntry, RouteEntry,
                 IdentitiesEntry, EventEntry, FlowEntry, InternetFlowEntry, CpuEntry, MoverProbeEntry,
                 ProbeEntry, ControlEntry, IdleControlEntry, ResourcesEntry, MetricEntry, CounterEntry,
                 StableProbeEntry, HostEntry, TunnelEntry, QueryEntry, EndEntry>;

struct RecordEntry {
  /// Since the daemons were started.
  Duration time{};
  EntryBody body;
};

/// Returns one line of JSON, without the newline.
std::string format_entry(const Scenario& scenario, const RecordEntry& entry);

/// Returns no value for a blank line or an unknown `type`. Throws InputError.
std::optional<RecordEntry> parse_entry(const ScenarioIndex& index, std::string_view line);

/// Calls `consume` with the entries of all files in time order, after correcting the offsets
/// between the hosts' clocks. Throws InputError with the file and line.
void read_records(const Scenario& scenario, const std::vector<std::filesystem::path>& paths,
                  const std::function<void(const RecordEntry&)>& consume);

}  // namespace vento

# An interface returned without its routes

**Found by** the model testers of links and of field conditions. Each case disabled a link until the periodic reconciliation, 10 min later:

- `ip -6 route flush dev IF` while the daemon was stopped, or the link had no carrier.
- With `net.ipv6.route.skip_notify_on_dev_down=1`, setting the interface down for 0.2 s.

**Cause.** The daemon repaired routes only after a notification of their removal from a usable interface. In these cases it got none, or ignored it.

**Fix.** 200 ms after an interface has become usable, by any path including the start, the daemon dumps the routes and restores both the kernel's and its own.
A full reconciliation would also set the tunnel up again at each carrier change.

A reconciliation also discarded the queued notifications before its dumps, so a failed dump left their changes unseen until its retry. It
applies them instead. No failure was seen from that.

**Cost.** One link query and one route dump after each start and each carrier change.

**Tests.** `test_routes_flushed_while_the_daemon_is_stopped_are_restored`, `test_routes_flushed_without_carrier_are_restored` and
`test_routes_removed_without_notification_are_restored`.

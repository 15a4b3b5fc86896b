# Daemons that restarted together forgot their one-way senders

**Found by** the model tester of clients.

**Symptom.** Seven receivers restarted at once, and merged into another network 5 s later. 13 of 14 one-way flows lost 9 to 14% in that move.

**Cause.** A new daemon learned its correspondents from its tunnel routes, which a pure receiver lacks, and from replicas, which had restarted too.

**Fix.** The daemon stores each correspondent as a route in table 119, which no rule selects. Like the locator, that table outlives the daemon but not a reboot,
and it costs no flash write. The new daemon sends its record to each entry.

**Cost.** One kernel route per correspondent, and one netlink request per accepted record.

**Test.** `test_daemon_that_restarts_with_its_replicas_remembers_a_one_way_sender`.

# An identity never retired in favor of a costly bypass

**Found by** the model tester of routing.

**Symptom.** With `interface-cost` 40000 on the bypass, a redundant identity alternated between `needed` and `draining` for good.

**Cause.** Draining added a fixed 65,536 to the routes through the identity, which stayed cheaper than the bypass.

**Fix.** After a timeout, the penalty includes twice the cost of the longest path of a peer to the anchor, which bounds every bypass. It has to stay below the cost that marks a split,
so a bypass that is longer by 48 links of the highest configurable cost still keeps the identity.

**Cost.** The model tester of the core showed that a flow between two members then moves to the bypass, and loses packets if that is too slow for it. We keep the retirement:
an identity may stay only while the group needs it, and traffic inside a group takes the group's own links in every other case too.

**Test.** `tests/daemon/test_daemon_retirement.py`. Its test of the slow bypass is expected to fail.

**Failed attempt.** An identity started no probes while a peer's path around it cost over 8 times the path through it. On real daemons, the identities of both tests
then stayed for the whole 60 s, next to links of 256 kbit/s and next to the configured cost. That is the first bug again, so we removed the rule.

**Why that test cannot pass with aggregated routes.** Once the group has its own links, the identity is redundant, and the promise requires that it retires. The hub then has one route
for the whole group, and a member's route to another member is a path of members. No packet between them can cross the hub, so the flow gets the capacity of the bypass.
Keeping the identity while the bypass is slow would keep it for good, which is the bug above. Both demands can be met only if the hub routes single members of a group that it is not in,
which is what an identity is, or if the members leave the group, which renumbers them without need.

# One restart fills a crowded slow segment

**Open.** The model that wrote the test of a quick upgrade found it in a control run. Version 0.2.0 fails the same test.

**Symptom.** 30 real daemons share one queue of 256 kbit/s and 32 KiB without priorities, and are configured for that rate. While idle, they lose no packet. After one daemon had restarted, the queue stayed full
until the run ended. In 20 s it dropped 41,822 of 48,925 frames, and 185 adjacencies ended, of which the restart explains 29. The routers had not settled 30 s later.
A rate that falls to 256 kbit/s just after a cold start fills the queue too. With the configured rate but no shared queue, restarts of all 30 renumber nobody.

**Cause.** The frames average 90 bytes, so they are probes, echo requests and challenges, which no pacer delays. Their intervals grow with the number of neighbors, but the segment has 870 channels.
One retry of each in 640 ms takes about four times its rate (calculated). Once the queue drops probes, every channel retries. What first fills it was not traced.

**Attempt.** The retry interval got a minimum at which all channels together take half of the configured rate, here 6.3 s. The test still failed, and the change was not kept. It leaves the retries
before the detection limit 400 ms apart, and the challenges as they are. Slowing those too would end the detection of a failure within 12 s, unless a neighbor's beacons or other frames postpone them.

`test_restart_behind_a_shared_queue_ends_no_other_adjacency` in `tests/daemon/test_slow_segment_restarts.py` is expected to fail.

"""A hub that has little processor time for each neighbor returns after a power loss."""

import signal
import time
from contextlib import closing
from pathlib import Path

from vento_lab import Mesh, Operation, parse_scenario
from vento_lab.background import BackgroundLoop

LEAF_COUNT = 60
# The same time for each neighbor as 5% of a core for 600.
CPU_SHARE = 0.05 * LEAF_COUNT / 600
THROTTLE_INTERVAL_S = 0.001
# If the throttle runs late, a longer pause could make the daemon end itself during an address change.
MAX_PAUSE_S = 1


class CpuThrottle:
    """Stops a process while its CPU time exceeds CPU_SHARE of the elapsed time. A cgroup would need root."""

    def __init__(self, process):
        self.process = process
        self.resume_time, self.cpu_time_s = time.monotonic(), self.read_cpu_time_s()

    def read_cpu_time_s(self):
        return int(Path(f"/proc/{self.process.pid}/schedstat").read_text().split()[0]) / 1e9

    def enforce_quota(self):
        now, cpu_time_s = time.monotonic(), self.read_cpu_time_s()
        self.resume_time += (cpu_time_s - self.cpu_time_s) / CPU_SHARE
        self.resume_time, self.cpu_time_s = min(self.resume_time, now + MAX_PAUSE_S), cpu_time_s
        self.process.send_signal(signal.SIGSTOP if now < self.resume_time else signal.SIGCONT)


def test_starved_hub_settles_after_a_power_loss():
    leaves = range(1, LEAF_COUNT + 1)
    scenario = {
        "nodes": [{"id": node} for node in (0, *leaves)],
        "links": [{"source": 0, "target": leaf} for leaf in leaves],
    }
    with Mesh(parse_scenario(scenario)) as mesh:
        assert mesh.wait_until_settled()
        mesh.apply_operation(Operation("power_off", [0]))
        time.sleep(10)
        mesh.apply_operation(Operation("start", [0]))
        throttle = CpuThrottle(mesh.nodes[0].get_live_process())
        with closing(BackgroundLoop(throttle.enforce_quota, THROTTLE_INTERVAL_S)) as loop:
            has_settled = mesh.wait_until_settled(30)
            loop.check_health()
        assert has_settled

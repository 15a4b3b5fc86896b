"""A neighbor's kernel tells a stalled daemon from one that has exited."""

import signal
import time

from daemon_network import LINK_PORT, wait_until, wait_until_settled

# Longer than any failure timeout of a link without loss, and shorter than the stall limit.
STALL_S = 6


def start_traffic(sender, receiver):
    """Makes the link busy, so that the last acknowledgment before a stall is recent."""
    sender.start_process(["ping", "-q", "-i", "0.05", receiver.get_locator()])
    wait_until(lambda: sender.get_report("neighbors")[0]["is_busy"])


def test_stalled_neighbor_keeps_its_adjacency(pair):
    first, second = pair
    start_traffic(first, second)
    second.daemon.send_signal(signal.SIGSTOP)
    time.sleep(STALL_S)
    second.daemon.send_signal(signal.SIGCONT)
    assert second.get_report("neighbors")
    assert first.get_report("neighbors")
    assert not first.get_events("neighbor_lost") + second.get_events("neighbor_lost")
    assert not first.get_events("neighbor_suspected")


def test_exited_neighbor_is_lost_before_one_that_never_resumes(chain):
    paused, middle, killed = chain
    paused.daemon.send_signal(signal.SIGSTOP)
    killed.daemon.send_signal(signal.SIGKILL)
    wait_until(lambda: len(middle.get_events("neighbor_lost")) == 2)
    first_address = middle.get_events("neighbor_lost")[0].split()[0]
    assert first_address in killed.run_command("ip -6 address").stdout


def test_restarted_neighbor_keeps_its_adjacency_in_a_later_stall(chain):
    lossy, middle, restarted = chain
    # Missed probes on another link keep the echo socket of the middle host in use.
    lossy.add_firewall_rule("input", f"udp dport {LINK_PORT} numgen inc mod 3 == 0 drop")
    for host in (lossy, restarted):
        start_traffic(middle, host)
    restarted.stop_daemon(signal.SIGKILL)
    wait_until(lambda: middle.get_events("neighbor_lost"))
    restarted.start_daemon()
    wait_until_settled(chain)
    lost_neighbors = middle.get_events("neighbor_lost")
    restarted.daemon.send_signal(signal.SIGSTOP)
    time.sleep(STALL_S)
    assert middle.get_events("neighbor_lost") == lost_neighbors

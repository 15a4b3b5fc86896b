"""Small versions of bench/run-stable. Each experiment raises an error if a connection is reset."""

from operator import itemgetter

import pytest
import stable_connection_cases
import stable_lookup_cases

MAX_RUN_COUNT = 10


def run_until_moved(run_experiment, has_moved):
    """The daemons choose movers at random, so a run may move no endpoint. Returns the results of all runs."""
    results = [run_experiment()]
    while not has_moved(results[-1]):
        assert len(results) < MAX_RUN_COUNT, f"no endpoint moved in {MAX_RUN_COUNT} runs"
        results.append(run_experiment())
    return results


def test_connections_survive_migrations_and_divisions():
    run_until_moved(
        lambda: stable_connection_cases.run_growth(1, endpoint_count=6, joiner_count=24),
        itemgetter("endpoint_moves"),
    )


def test_connections_survive_a_group_migration():
    run_until_moved(
        lambda: stable_connection_cases.run_group_migration(1),
        lambda result: result["endpoint_moves"]["group migration path"],
    )


def test_connections_survive_a_merge_that_moves_both_ends():
    assert stable_connection_cases.run_merge(1, (20, 8))["moved_endpoint_count"] == 4


def test_connections_survive_a_split_repair():
    assert stable_connection_cases.run_split(1)["has_moved"]


def test_connections_and_correspondents_survive_restarts():
    assert stable_connection_cases.run_restart(1)["correspondent_counts"] == [1, 1]


def test_first_packets_arrive():
    assert stable_lookup_cases.run_first_packet(1, 20)["lost_count"] == 0


def test_server_moves_without_loss():
    results = run_until_moved(
        lambda: stable_lookup_cases.run_server_move(1, correspondent_count=20, group_size=8),
        itemgetter("has_moved"),
    )
    assert {(result["correspondent_count"], result["lost_count"]) for result in results} == {(20, 0)}


@pytest.mark.parametrize("kills_group", [False, True])
def test_lookups_survive_the_loss_of_replicas(kills_group):
    result = stable_lookup_cases.run_replica_failure(1, kills_group, node_count=16)
    assert result["destroyed_record_count"] > 0
    assert result["failed_count"] == 0, result

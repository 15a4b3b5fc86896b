"""Partitions, simultaneous merges, a flapping bridge and a power loss, as the generator writes them."""

from .placement_cases import measure_joins
from .runners import Run, Settings
from .topology import Document
from .trial import Trial


def _play_scenario(trial: Trial, scenario: Document, quick_time_scale: float) -> Run:
    run = trial.start_run(scenario, Settings(trial.select_group_sizes()))
    run.play_events(scenario, quick_time_scale if trial.is_quick else 1)
    report = trial.finish_run(run)
    trial.add_measurement("network_count", report["network_count"], "= 1")
    trial.add_measurement("unaddressed_count", report["unaddressed_count"], "= 0")
    for name in ("reachable_s", "settled_s"):
        trial.add_measurement(name, report[name])
    return run


def run_partition(trial: Trial) -> None:
    crowd_size = round(0.3 * trial.node_count)
    scenario = trial.generate_scenario("partition", nodes=trial.node_count, crowd_size=crowd_size)
    run = _play_scenario(trial, scenario, quick_time_scale=0.5)
    # Every joiner must have joined before the partition heals.
    limit_s = scenario["events"][-1]["at_s"] - scenario["events"][-2]["at_s"]
    measure_joins(trial, run, scenario, f"< {limit_s:.0f}")


def run_three_islands(trial: Trial) -> None:
    sizes = ",".join([str(trial.node_count // 3)] * 3)
    _play_scenario(trial, trial.generate_scenario("merge", island_sizes=sizes), quick_time_scale=1)


def run_flapping_bridge(trial: Trial) -> None:
    smaller_size = round(0.32 * trial.node_count)
    sizes = f"{trial.node_count - smaller_size},{smaller_size}"
    _play_scenario(
        trial, trial.generate_scenario("flapping-bridge", island_sizes=sizes), quick_time_scale=0.15
    )


def run_power_loss(trial: Trial) -> None:
    _play_scenario(trial, trial.generate_scenario("power-loss", nodes=trial.node_count), quick_time_scale=0.4)

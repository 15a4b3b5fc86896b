"""The replays of campaign failures: those that are still open, and the shrunk ones of former failures."""

import json
import subprocess
from pathlib import Path

import pytest
from known_issues import expect_known_issue, mark_known_issue
from vento_lab import get_program_path

SIMULATOR = get_program_path("vento-sim")
REPLAY_PATHS = sorted(Path(__file__).parent.glob("replays/*.json"))
# The seed, a part of the violation's message, and the known issue.
OPEN_SEEDS = [
    (18, "during migrations in one window", "a mover removes a locator that an unmerged node still uses"),
    (416, "has no route", "a starting node puts the only link to another network on standby"),
    (660, "has no route", "a starting node puts all links to another network on standby"),
    (692, "has no route", "a starting node puts the only link to another network on standby"),
    (
        5223110,
        "for over 12 s",
        "a hub's many small networks wait for a stopped daemon behind a marginal link",
    ),
    (5223217, "for over 12 s", "150 clones start at once, and the flow crosses a link with 85% loss"),
    (5300402, "was not repaired within 60 s", "two daemons on one path never run at the same time"),
    (30106553, "at none of its locators", "an export is missing briefly after its origin changes"),
    (30108532, "only a detour connects", "a restarted node takes inherited exports for a membership"),
    (30300171, "for over 12 s", "a flow's source has no route while daemons pause in turn"),
    (40100180, "during migrations in one window", "starting nodes put their only link on standby"),
    (40100317, "a smaller part kept the prefix", "a loss expires before the next one is detected"),
    (41700396, "only a detour connects", "the checker believes a member that takes itself for a detour"),
    (41800058, "has no locator", "both locators of a repair expire together"),
    (50100139, "a smaller part kept the prefix", "inherited locators expire just after a split"),
    (50100495, "during migrations in one window", "a resumed node misses the drain of its group"),
    (50101730, "for over 12 s", "two clones each estimate that they started first"),
    (50102290, "a smaller part kept the prefix", "a count omits the leaf of a paused daemon"),
    (50105755, "has no route", "exports end before their network is admitted"),
    (50107127, "during migrations in one window", "a silent failure cuts only the path to an old locator"),
    (50107644, "during migrations in one window", "a sender's new network is admitted after a drain"),
    (50200048, "has a redundant identity", "an identity's only bypass is a marginal link on standby"),
    (50200140, "during migrations in one window", "a resumed node misses the drain of its group"),
    (50200283, "for over 12 s", "two networks merge in which nodes have the same key"),
    (50200332, "only a detour connects", "the checker believes a member that takes itself for a detour"),
    (
        50200522,
        "during migrations in one window",
        "a clone acknowledges the move of its original's correspondent",
    ),
    (50200600, "for over 12 s", "two networks merge in which nodes have the same key"),
    (50200969, "only a detour connects", "the record has a start before the previous daemon's exit"),
    (50200994, "for over 12 s", "a hub's many small networks admit each other slowly"),
    (55000006, "has no route", "a starting node puts the only link to another network on standby"),
    (60300662, "during migrations in one window", "not traced"),
    (60300900, "was not repaired within 60 s", "not traced"),
    (60300976, "during migrations in one window", "not traced"),
    (60304905, "during migrations in one window", "not traced"),
    (60306913, "during migrations in one window", "not traced"),
    (77100026, "for over 12 s", "two networks merge in which nodes have the same key"),
    (82000183, "at none of its locators", "a starting network is admitted after the drain of its joiner"),
    (82000401, "for over 12 s", "a resumed hub repeats the refused joins of its planned groups"),
    (93000828, "has a redundant identity", "a merge into a nearly full address space takes two minutes"),
]
# These were in regression-seeds.txt. Each has at most one violation, and returns once its cause is gone.
REGRESSION_SEEDS = {5223110, 5223217, 93000828}
# An outage of over 30 s is also a violation of the convergence, and its later packets count as lost.
FURTHER_SYMPTOMS = {
    50200600: [
        "stable seconds, the flow from node 28 to the stable address of node 4",
        "the flow from node 28 to the stable address of node 4 lost ",
    ]
}


@pytest.mark.parametrize(
    ("seed", "symptom"),
    [
        pytest.param(
            seed,
            symptom,
            marks=mark_known_issue(reason, is_intermittent=True),
            id=str(seed),
        )
        for seed, symptom, reason in OPEN_SEEDS
    ],
)
def test_open_replay_lacks_its_symptom(seed, symptom, tmp_path):
    [scenario_path] = Path(__file__).parent.glob(f"open/*-{seed}.json")
    report_path = tmp_path / "report.json"
    assert subprocess.run([SIMULATOR, "run", scenario_path, "--report", report_path]).returncode in (0, 1)
    report = json.loads(report_path.read_text())
    assert report["promises"]["unique_addresses"]["status"] == "held"
    checks = [*report["promises"].values(), report["end_conditions"]]
    messages = [violation["message"] for check in checks for violation in check["violations"]]
    symptoms = (symptom, *FURTHER_SYMPTOMS.get(seed, []))
    assert [message for message in messages if not any(part in message for part in symptoms)] == []
    assert seed not in REGRESSION_SEEDS or sum(check["violation_count"] for check in checks) <= 1
    with expect_known_issue():
        assert messages == []


@pytest.mark.parametrize("path", REPLAY_PATHS, ids=lambda path: path.stem)
def test_replay_breaks_no_promise(path):
    assert subprocess.run([SIMULATOR, "run", path]).returncode == 0

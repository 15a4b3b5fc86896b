"""The replays of campaign failures: those that are still open, and the shrunk ones of former failures."""

import json
import re
import subprocess
from pathlib import Path

import pytest
from known_issues import expect_known_issue, mark_known_issue
from vento_lab import get_program_path

SIMULATOR = get_program_path("vento-sim")
REPLAY_PATHS = sorted(Path(__file__).parent.glob("replays/*.json"))
DETOUR = r"60 s after a split at \S+ s, only a detour connects"
LATE_REPAIR = r"a split at \S+ s was not repaired within 60 s"
REDUNDANT_IDENTITY = r"node \d+ has a redundant identity"
# An outage of over 30 s is also a violation of the convergence, and its later packets count as lost.
LONG_CLONE_OUTAGE = [
    r"after \S+ stable seconds, the flow from node 28 to the stable address of node 4 has lost every packet",
    r"the flow from node 28 to the stable address of node 4 lost \d\d? of \d+ packets outside migrations; "
    r"at the first loss, the walk to \S+ is delivered",
]


def match_count(max_count):
    return f"({'|'.join(map(str, range(1, max_count + 1)))})"


def match_loss(source, target, max_count):
    """Returns the pattern of a flow, or its stable copy, that loses at most max_count packets in a window."""
    flow = f"the flow from node {source} to (the stable address of )?node {target}"
    return f"{flow} lost {match_count(max_count)} of "


def match_unrouted_loss(source, target, max_count):
    return match_loss(source, target, max_count) + ".*has no route"


def match_stable_loss(source, target, max_count):
    return (
        rf"the flow from node {source} to the stable address of node {target} lost {match_count(max_count)} "
        r"of \d+ packets during migrations in one window"
    )


def match_stable_outage(source, target):
    return (
        rf"the flow from node {source} to the stable address of node {target} has lost every .* for over 12 s"
    )


def match_smaller_part(larger_size):
    return rf"a smaller part kept the prefix .* the part of size {larger_size} left"


# The seed, the patterns of the violations that it has shown, and the known issue.
OPEN_SEEDS = [
    (18, [match_unrouted_loss(4, 8, 98)], "a node that founds a network puts its only link on standby"),
    (
        416,
        [match_unrouted_loss(11, 7, 50)],
        "a starting node puts the only link to another network on standby",
    ),
    (
        660,
        [match_unrouted_loss(7, 5, 1), match_unrouted_loss(8, 5, 1)],
        "a starting node puts all links to another network on standby",
    ),
    (
        692,
        [match_unrouted_loss(8, 1, 21)],
        "a starting node puts the only link to another network on standby",
    ),
    (
        5223110,
        [match_stable_outage(211, 187)],
        "a hub's many small networks wait for a stopped daemon behind a marginal link",
    ),
    (
        5223217,
        [
            match_stable_outage(250, 145),
            r"after \S+ stable seconds, the flow from node 250 to the stable address of node 145 ",
        ],
        "150 clones start at once, and the flow crosses a link with 85% loss",
    ),
    (5300402, [LATE_REPAIR], "two daemons on one path never run at the same time"),
    (
        30106553,
        [r"the migrating node 1[56] answered node 24 at none"],
        "an export is missing briefly after its origin changes",
    ),
    (30108532, [DETOUR], "a restarted node takes inherited exports for a membership"),
    (
        30300171,
        [r"the flow from node (9|13) to (the stable address of )?node 18 .* for over 12 s"],
        "a flow's source has no route while daemons pause in turn",
    ),
    (40100180, [match_unrouted_loss(25, 26, 61)], "starting nodes put their only link on standby"),
    (40100317, [match_smaller_part(9)], "a loss expires before the next one is detected"),
    (41700396, [DETOUR], "the checker believes a member that takes itself for a detour"),
    (
        41800058,
        [r"(the migrating node 1 answered node 0|.* node 0 lost its route to node 1) .*has no locator"],
        "both locators of a repair expire together",
    ),
    (50100139, [match_smaller_part(5)], "inherited locators expire just after a split"),
    (
        50100495,
        [match_stable_loss(5, 3, 4), match_stable_loss(17, 1, 1)],
        "a resumed node misses the drain of its group",
    ),
    (
        50101730,
        [match_stable_outage(5, 18), match_stable_outage(13, 18)],
        "two clones each estimate that they started first",
    ),
    (50102290, [match_smaller_part(7)], "a count omits the leaf of a paused daemon"),
    (50105755, [match_unrouted_loss(33, 23, 6)], "exports end before their network is admitted"),
    (50107127, [match_stable_loss(18, 16, 2)], "a silent failure cuts only the path to an old locator"),
    (50107644, [match_stable_loss(15, 0, 47)], "a sender's new network is admitted after a drain"),
    (
        50200048,
        [REDUNDANT_IDENTITY, match_unrouted_loss(16, 255, 144)],
        "an identity's only bypass, or a starting node's only link to another network, is on standby",
    ),
    (50200140, [match_stable_loss(34, 30, 3)], "a resumed node misses the drain of its group"),
    (50200283, [match_stable_outage(23, 4)], "two networks merge in which nodes have the same key"),
    (50200332, [DETOUR], "the checker believes a member that takes itself for a detour"),
    (
        50200522,
        [match_stable_loss(2, 0, 13), match_stable_loss(3, 2, 87)],
        "a clone acknowledges the move of its original's correspondent",
    ),
    (
        50200600,
        [match_stable_outage(28, 4), *LONG_CLONE_OUTAGE],
        "two networks merge in which nodes have the same key",
    ),
    (50200969, [DETOUR], "the record has a start before the previous daemon's exit"),
    (50200994, [match_stable_outage(130, 71)], "a hub's many small networks admit each other slowly"),
    (
        55000006,
        [match_unrouted_loss(0, 4, 8), match_unrouted_loss(0, 5, 5)],
        "a starting node puts the only link to another network on standby",
    ),
    (60300662, [match_unrouted_loss(32, 33, 280)], "not traced"),
    (60300900, [LATE_REPAIR], "not traced"),
    (60300976, [match_stable_loss(14, 19, 88)], "not traced"),
    (60304905, [match_stable_loss(0, 24, 10)], "not traced"),
    (60306913, [match_loss(13, 0, 1)], "not traced"),
    (
        77100026,
        [match_stable_outage(29, 34), match_stable_outage(2, 30)],
        "two networks merge in which nodes have the same key",
    ),
    (
        82000183,
        [r"the migrating node \d+ answered node \d+ at none of its locators; .*has no route"],
        "a starting network is admitted after the drain of its joiner",
    ),
    (
        82000401,
        [r"the flow from node (30|32|35) to the stable address .* for over 12 s"],
        "a resumed hub repeats the refused joins of its planned groups",
    ),
    (93000828, [REDUNDANT_IDENTITY], "a merge into a nearly full address space takes two minutes"),
    (94200088, [match_unrouted_loss(5, 0, 4)], "a neighbor voids the permits of a resumed daemon"),
    (94500641, [match_unrouted_loss(15, 2, 43)], "a neighbor voids the permits of a resumed daemon"),
    (97000102, [match_stable_loss(12, 18, 5)], "not traced"),
    (97000125, [match_stable_outage(17, 5)], "not traced"),
    (97000495, [match_unrouted_loss(0, 4, 30)], "not traced"),
    (97000359, [match_stable_outage(8, 19)], "the sender waits 10 s for its first locator"),
    (97000463, [match_unrouted_loss(0, 17, 38)], "not traced"),
    (97000677, [DETOUR], "not traced"),
    (97000388, [match_stable_loss(31, 16, 1)], "not traced"),
    (
        97000464,
        [
            r"the flow from node [89] to .*node 14 .* for over 12 s.*has no locator",
            r".*the flow from node 26 to the stable address of node 19 has lost every packet",
        ],
        "not traced",
    ),
    (97000739, [match_stable_outage(23, 28)], "not traced"),
    (97000778, [REDUNDANT_IDENTITY], "not traced"),
    (97000776, [match_stable_outage(29, 8)], "not traced"),
    (97004446, [match_unrouted_loss(1, 11, 13)], "not traced"),
    (97008977, [match_stable_loss(2, 9, 1)], "not traced"),
    (
        97009369,
        [r"the flow from node 2 to (the stable address of )?node 24 .* for over 12 s.*has no route"],
        "not traced",
    ),
]
# These were in regression-seeds.txt, and return once their causes are gone.
# The values limit their violation counts.
REGRESSION_SEEDS = {5223110: 1, 5223217: 2, 93000828: 1}


@pytest.mark.parametrize(
    ("seed", "patterns"),
    [
        pytest.param(
            seed,
            patterns,
            marks=mark_known_issue(reason, is_intermittent=True),
            id=str(seed),
        )
        for seed, patterns, reason in OPEN_SEEDS
    ],
)
def test_open_replay_lacks_its_symptom(seed, patterns, tmp_path):
    [scenario_path] = Path(__file__).parent.glob(f"open/*-{seed}.json")
    report_path = tmp_path / "report.json"
    assert subprocess.run([SIMULATOR, "run", scenario_path, "--report", report_path]).returncode in (0, 1)
    report = json.loads(report_path.read_text())
    assert report["promises"]["unique_addresses"]["status"] == "held"
    assert "failure" not in report
    checks = [*report["promises"].values(), report["end_conditions"]]
    messages = [violation["message"] for check in checks for violation in check["violations"]]
    assert [
        message for message in messages if not any(re.match(pattern, message) for pattern in patterns)
    ] == []
    assert (
        seed not in REGRESSION_SEEDS
        or sum(check["violation_count"] for check in checks) <= REGRESSION_SEEDS[seed]
    )
    with expect_known_issue():
        assert messages == []


@pytest.mark.parametrize("path", REPLAY_PATHS, ids=lambda path: path.stem)
def test_replay_breaks_no_promise(path):
    assert subprocess.run([SIMULATOR, "run", path]).returncode == 0

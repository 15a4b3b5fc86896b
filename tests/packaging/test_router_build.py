"""Runs the output of `make router-build` under qemu-user, in one mesh with native daemons."""

import json
import subprocess
from pathlib import Path

import pytest
from vento_lab import Ventod
from vento_lab.demo import DEMO_GROUP_SIZES, create_demo_scenario
from vento_lab.runner import RunOptions, run_scenario

DIST_DIRECTORY = Path(__file__).parents[2] / "build/dist"
# The 24Kc, the core of most MIPS routers, has no floating-point unit.
EMULATORS = {
    "mips": ["qemu-mips", "-cpu", "24Kc"],
    "mipsel": ["qemu-mipsel", "-cpu", "24Kc"],
    "arm": ["qemu-arm", "-cpu", "cortex-a9,vfp=off,neon=off"],
    "aarch64": ["qemu-aarch64", "-cpu", "cortex-a53"],
}


class MixedVentod(Ventod):
    """Emulates every third node: hubs and leaves of both islands of the demo, and both ends of its bridge."""

    # qemu-user has no netfilter sockets, which stable addresses need.
    has_stable_addresses = False

    def __init__(self, architecture):
        super().__init__([f"--group-sizes={DEMO_GROUP_SIZES}"])
        self.emulated_program = [*EMULATORS[architecture], DIST_DIRECTORY / architecture / "ventod"]

    def prepare_command(self, node, files, interfaces):
        command = super().prepare_command(node, files, interfaces)
        return [*self.emulated_program, *command[1:]] if node % 3 == 0 else command


@pytest.mark.parametrize(
    "architecture, machine",
    [
        ("mips", "32-bit MSB executable, MIPS"),
        ("mipsel", "32-bit LSB executable, MIPS"),
        ("arm", "32-bit LSB executable, ARM"),
        ("aarch64", "aarch64"),
    ],
)
def test_daemon_is_static_stripped_and_small(architecture, machine):
    path = DIST_DIRECTORY / architecture / "ventod"
    description = subprocess.check_output(["file", "--brief", path], text=True)
    for attribute in (machine, "statically linked", ", stripped"):
        assert attribute in description
    assert path.stat().st_size <= 3_000_000


@pytest.mark.parametrize("architecture", EMULATORS)
@pytest.mark.parametrize("program", ["ventod", "ventoctl"])
def test_exception_for_an_unknown_flag_is_caught(architecture, program):
    command = [*EMULATORS[architecture], DIST_DIRECTORY / architecture / program, "--unknown-flag"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 2
    assert "unknown-flag" in result.stderr


@pytest.mark.parametrize("architecture", EMULATORS)
def test_emulated_daemons_join_and_migrate_with_native_ones(architecture, tmp_path):
    options = RunOptions(report_path=tmp_path / "report.json", idle_duration_s=0, is_quiet=True)
    assert run_scenario(create_demo_scenario(), MixedVentod(architecture), options) == 0
    report = json.loads(options.report_path.read_text())
    assert (report["network_count"], report["unaddressed_count"]) == (1, 0)
    assert report["renumbered_count"] >= 12

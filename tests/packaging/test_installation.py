"""Installs Vento outside the checkout, from the output of `make package` and with `cmake --install`."""

import hashlib
import json
import os
import stat
import subprocess
from pathlib import Path

import pytest
from daemon_network import VENTOD
from vento_lab.namespaces import is_host_root

REPOSITORY = Path(__file__).parents[2]
ENVIRONMENT = {**os.environ, "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}


def run_command(*command, **options):
    result = subprocess.run(command, capture_output=True, text=True, env=ENVIRONMENT, **options)
    assert result.returncode == 0, f"{command} failed:\n{result.stdout}{result.stderr}"
    return result.stdout + result.stderr


def assert_demo_merges(prefix, directory):
    run_command(prefix / "bin/vento-lab", "demo", "--report=report.json", cwd=directory)
    report = json.loads((directory / "report.json").read_text())
    assert report["passed"]
    assert report["network_count"] == 1
    assert report["renumbered_count"] > 0


def run_dpkg(root, *arguments):
    options = ["--force-depends", "--force-script-chrootless", f"--log={root}/dpkg.log"]
    run_command("dpkg", f"--root={root}", *options, *arguments)


def install_package(root):
    (package,) = REPOSITORY.glob("build/dist/vento_*.deb")
    run_dpkg(root, "--install", package)


@pytest.fixture
def package_root(tmp_path):
    """An otherwise empty root directory in which dpkg has installed the package."""
    if not is_host_root():
        pytest.skip("dpkg needs root")
    install_package(tmp_path)
    return tmp_path


def test_cmake_install_from_a_clone_runs_a_merge(tmp_path):
    clone, prefix = tmp_path / "clone", tmp_path / "install prefix"
    run_command("git", "clone", REPOSITORY.as_uri(), clone)
    run_command("cmake", "-B", "build", "-G", "Ninja", "-DBUILD_TESTING=OFF", cwd=clone)
    # The compilers use every core, and must not starve the daemons of concurrent tests.
    run_command("nice", "-n19", "cmake", "--build", "build", cwd=clone)
    run_command("cmake", "--install", "build", "--prefix", prefix, cwd=clone)
    clone.rename(tmp_path / "moved")
    assert f'ExecStart="{prefix}/bin/ventod"' in (prefix / "lib/systemd/system/ventod.service").read_text()
    assert_demo_merges(prefix, tmp_path)


def test_package_runs_a_merge_and_purges_completely(package_root):
    assert_demo_merges(package_root / "usr", package_root)
    run_dpkg(package_root, "--purge", "vento")
    assert list(package_root.rglob("vento*")) == []


def test_upgrade_keeps_the_configuration_and_purge_keeps_the_private_key(package_root):
    paths = [package_root / "etc/vento" / name for name in ("mesh.key", "ventod.toml")]
    for path in paths:
        path.write_text("edited")
    install_package(package_root)
    assert [path.read_text() for path in paths] == ["edited", "edited"]
    run_dpkg(package_root, "--purge", "vento")
    assert stat.S_IMODE(paths[0].stat().st_mode) == 0o640


def test_default_configuration_is_that_of_the_release():
    """dpkg stops an upgrade at a prompt if both the operator and the package have changed a conffile."""
    digest = hashlib.sha256((REPOSITORY / "packaging/ventod.toml").read_bytes()).hexdigest()
    assert digest == "aa6ce8020fa3f4e87287ba568f01babfe8a053f11d1f471b289ee08376f334b8"


def test_service_unit_is_valid_and_hardened(package_root):
    analyze = ["systemd-analyze", f"--root={package_root}"]
    (package_root / "usr/lib/systemd/system/sysinit.target").write_text("[Unit]\n")
    run_command("install", "-D", "/bin/sh", package_root / "bin/sh")
    assert run_command(*analyze, "verify", "--man=no", "ventod.service") == ""
    # The exposure score ranges from 0 to 100.
    run_command(*analyze, "security", "--offline=yes", "--threshold=25", "ventod.service")


@pytest.mark.parametrize("setting, is_restarted", [("host-name", True), ("hostname", False)])
def test_upgrade_restarts_the_daemon_only_with_a_valid_configuration(tmp_path, setting, is_restarted):
    (tmp_path / "ventod.toml").write_text(f'open = true\ninterfaces = "mesh0"\n{setting} = "roof"')
    commands = dict.fromkeys(["systemd-sysusers", "systemd-tmpfiles", "systemctl"], ":")
    commands |= {"deb-systemd-invoke": 'echo "$@"', "runuser": 'shift 3; "$@"', "ventod": f'"{VENTOD}" "$@"'}
    for name, command in commands.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{command}\n")
        (tmp_path / name).chmod(0o755)
    script = (REPOSITORY / "packaging/debian/postinst").read_text()
    script = script.replace("/run/systemd/system", str(tmp_path)).replace("/etc/vento", str(tmp_path))
    output = run_command("env", f"PATH={tmp_path}", "/bin/sh", "-c", script, "postinst", "configure")
    assert ("try-restart" in output, "hostname: unknown key" in output) == (is_restarted, not is_restarted)


def test_service_unit_shares_the_host_name_and_reports_a_refused_reload(package_root):
    lines = (package_root / "usr/lib/systemd/system/ventod.service").read_text().splitlines()
    assert not [line for line in lines if line.startswith("ProtectHostname")]
    signal_line, check_line = (line for line in lines if line.startswith("ExecReload"))
    assert "kill -HUP" in signal_line
    assert check_line.startswith('ExecReload="/') and check_line.endswith("--check-reload")

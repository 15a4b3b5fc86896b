"""Runs the OpenWrt init script in BusyBox's shell, with the real ventod and mocks of UCI and procd."""

import re
import shutil
import subprocess
import tomllib
from contextlib import closing
from pathlib import Path

import pytest
from daemon_network import VENTOD, Network, generate_key
from known_issues import expect_known_issue, mark_known_issue

FILES_DIRECTORY = Path(__file__).parents[2] / "packaging/openwrt/vento/files"
VALID_OPTIONS = "list interfaces 'mesh*'\nlist interfaces 'a\"b\\c$(d)'\noption lease_seconds '60'\n"


@pytest.fixture
def call_service(tmp_path):
    shutil.copy(FILES_DIRECTORY / "vento.init", tmp_path)
    (tmp_path / "mesh.key").write_text(generate_key())
    default_config = (FILES_DIRECTORY / "vento.config").read_text().replace("/etc/vento", str(tmp_path))

    def call_function(name, options, enabled=1, state_directory=tmp_path):
        config = default_config.replace("enabled '0'", f"enabled '{enabled}'")
        config = re.sub("state_dir .*", f"state_dir '{state_directory}'", config)
        (tmp_path / "vento.config").write_text(config + options)
        command = ["busybox", "ash", Path(__file__).with_name("openwrt_mock.sh"), VENTOD, name]
        command = ["env", "SAVED_CONFIG_FILE=last-valid.toml", *command]
        return subprocess.run(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True).stdout

    return call_function


def test_disabled_service_starts_nothing(call_service):
    assert call_service("start", VALID_OPTIONS, enabled=0) == ""


def test_uci_values_reach_the_configuration_unchanged(call_service, tmp_path):
    assert f"command {VENTOD} --config generated/ventod.toml" in call_service("start", VALID_OPTIONS)
    config = tomllib.loads((tmp_path / "generated/ventod.toml").read_text())
    assert config["interfaces"] == ["mesh*", 'a"b\\c$(d)']
    assert config["lease_seconds"] == "60"


def test_start_without_interfaces_logs_the_cause(call_service):
    (line,) = call_service("start", "").splitlines()
    assert line.startswith("logger") and "interfaces" in line


def test_invalid_reload_keeps_the_previous_configuration(call_service, tmp_path):
    assert "signal vento * HUP" in call_service("reload_service", VALID_OPTIONS)
    previous_text = (tmp_path / "generated/ventod.toml").read_text()
    output = call_service("reload_service", VALID_OPTIONS + "option misspelled_key '1'\n")
    assert "misspelled_key" in output and "command" in output
    assert (tmp_path / "generated/ventod.toml").read_text() == previous_text


def test_previous_configuration_outlasts_a_reboot(call_service, tmp_path):
    call_service("start", VALID_OPTIONS)
    previous_text = (tmp_path / "generated/ventod.toml").read_text()
    shutil.rmtree(tmp_path / "generated")
    output = call_service("start", VALID_OPTIONS + "option misspelled_key '1'\n")
    assert "misspelled_key" in output and f"command {VENTOD}" in output
    assert (tmp_path / "generated/ventod.toml").read_text() == previous_text
    saved_inode = (tmp_path / "last-valid.toml").stat().st_ino
    call_service("start", VALID_OPTIONS)
    assert (tmp_path / "last-valid.toml").stat().st_ino == saved_inode


@pytest.mark.parametrize(
    "spellings, expected_value", [("1 on true yes enabled", "true"), ("0 off false no disabled", "false")]
)
def test_uci_booleans_are_accepted(call_service, tmp_path, spellings, expected_value):
    for spelling in spellings.split():
        options = f"option no_stable_address '{spelling}'\noption open '0'\noption group_sizes '1'\n"
        assert "logger" not in call_service("start", VALID_OPTIONS + options)
        config = tomllib.loads((tmp_path / "generated/ventod.toml").read_text())
        assert (config["no_stable_address"], config["group_sizes"]) == (expected_value, "1")


def test_system_follows_only_a_valid_configuration(call_service, tmp_path):
    call_service("start", VALID_OPTIONS)
    call_service("start", VALID_OPTIONS + "option open 'maybe'\n")
    call_service("start", VALID_OPTIONS, enabled=0)
    assert (tmp_path / "system_actions").read_text().split() == ["apply", "remove"]


def test_system_does_not_follow_a_change_that_needs_a_restart(call_service, tmp_path):
    with closing(Network()) as network:
        host = network.add_host()
        host.config_path.write_text("lease-seconds = 60")
        host.start_daemon()
        options = VALID_OPTIONS + f"option socket '{host.socket_path}'\n"
        directory = host.state_directory
        call_service("start", options, state_directory=directory)
        assert "logger" not in call_service("reload_service", options, state_directory=directory)
        output = call_service("reload_service", options.replace("'60'", "'90'"), state_directory=directory)
    assert "lease-seconds: a change needs a restart" in output
    assert (tmp_path / "system_actions").read_text().split() == ["apply", "apply"]
    assert tomllib.loads((tmp_path / "generated/ventod.toml").read_text())["lease_seconds"] == "60"


@mark_known_issue("the daemon does not learn of a UCI change that the init script refuses")
def test_status_reports_a_refused_uci_change(call_service, tmp_path):
    generated_path = tmp_path / "generated/ventod.toml"
    with closing(Network()) as network:
        host = network.add_host()
        options = VALID_OPTIONS + f"option socket '{host.socket_path}'\n"
        directory = host.state_directory
        call_service("start", options, state_directory=directory)
        host.config_path.write_text(generated_path.read_text())
        host.start_daemon()
        output = call_service("reload_service", options.replace("'60'", "'90'"), state_directory=directory)
        assert "lease-seconds: a change needs a restart" in output and "signal vento * HUP" in output
        reload_error = host.reload_daemon(generated_path.read_text())
    with expect_known_issue():
        assert reload_error is not None

"""The manual pages and the sample configuration agree with the programs."""

import re
import subprocess
from pathlib import Path

import pytest
from authorities import Authority
from daemon_network import VENTOD, generate_key
from vento_lab import get_program_path

PACKAGING_DIRECTORY = Path(__file__).parents[2] / "packaging"
# The sample is a conffile, whose change would stop unattended upgrades. Only the manuals have these keys.
LATER_SETTINGS = 'deny-clients = ["fc57:875f:a414:a0ed::1"]\nmax-clients = 500\nlocation = "45.4642,9.19"\n'


def list_help_entries(program):
    """Returns the options and commands that `program --help` lists."""
    text = subprocess.check_output([get_program_path(program), "--help"], text=True)
    return set(re.findall(r"^ {2,4}(?:--)?([a-z][a-z-]+)", text, re.MULTILINE)) - {"help", "version"}


@pytest.mark.parametrize("path", sorted(PACKAGING_DIRECTORY.glob("man/*")), ids=lambda path: path.name)
def test_manual_page_names_every_option_and_command(path):
    bold_lines = re.findall(r"^\.B.*", path.read_text().replace("\\-", "-"), re.MULTILINE)
    entries = list_help_entries(path.stem)
    assert entries
    assert entries <= set(re.findall(r"[a-z][a-z-]+", " ".join(bold_lines)))


def test_sample_configuration_has_a_valid_value_for_every_key(tmp_path):
    text = re.sub(r"^#(?=[a-z])", "", (PACKAGING_DIRECTORY / "ventod.toml").read_text(), flags=re.MULTILINE)
    text += LATER_SETTINGS
    authority, router = Authority(tmp_path / "authority.key"), Authority(tmp_path / "router.key")
    (tmp_path / "certificate").write_text(authority.enroll_key(router.public_key))
    text += f'authorities = ["{authority.public_key}"]\ncertificate-file = "certificate"\n'
    keys = set(re.findall(r"^([a-z-]+) =", text, re.MULTILINE))
    assert keys == list_help_entries("ventod") - {"config", "check-config", "check-reload"}

    (tmp_path / "ventod.toml").write_text(text)
    (tmp_path / "mesh.key").write_text(generate_key())
    command = [VENTOD, "--config=ventod.toml", "--key-file=mesh.key", "--check-config", "mesh0"]
    subprocess.run(command, cwd=tmp_path, check=True)

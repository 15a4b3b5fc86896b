"""Runs a command in a virtual machine with Debian's kernel, under QEMU's software emulation.

The guest's clock counts instructions and skips idle time, and all its files are in the initramfs. So it
never waits for the host, whose speed does not affect any timeout in the guest.
"""

import re
import shlex
import shutil
import subprocess
import sys
import sysconfig
from importlib.util import find_spec
from pathlib import Path

from daemon_network import VENTOCTL, VENTOD

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
GUEST_DIRECTORY = PROJECT_DIRECTORY / "build/guest"
PROJECT_PATHS = ["pyproject.toml", "testbed/lab/vento_lab", "tests/daemon", "tests/radio"]
HOST_PROGRAMS = [
    "/bin/busybox",
    "/bin/ip",
    "/bin/ping",
    "/sbin/bridge",
    "/sbin/modprobe",
    "/sbin/tc",
    "/usr/sbin/nft",
]
PYTHON_PACKAGES = ["_pytest", "attr", "iniconfig", "packaging", "pluggy", "py", "pytest"]
# With random addresses (no "norandmaps"), QEMU translates a program again for each process.
QEMU_COMMAND = shlex.split(
    "qemu-system-x86_64 -accel tcg -icount shift=0,sleep=off -rtc clock=vm -m 768 -nodefaults -nic none"
    " -display none -serial stdio -no-reboot"
    " -append 'console=ttyS0 quiet panic=-1 mitigations=off cryptomgr.notests norandmaps'"
)
# Only a guest that hangs reaches it.
HOST_TIMEOUT_S = 1200


def copy_to_root(path, root):
    destination = root / Path(path).relative_to("/")
    destination.parent.mkdir(parents=True, exist_ok=True)
    if Path(path).is_dir():
        ignore = shutil.ignore_patterns("config-3*", "sitecustomize.py", "test")
        shutil.copytree(path, destination, ignore=ignore, dirs_exist_ok=True)
    else:
        shutil.copy2(path, destination)


def list_libraries(programs):
    output = subprocess.check_output(["ldd", *programs], text=True)
    return set(re.findall(r"(/\S+) \(0x", output))


def populate_root(root):
    """The host's files keep their paths."""
    shutil.copytree(GUEST_DIRECTORY / "root", root)
    for name in ("bin", "lib", "lib64", "sbin"):
        (root / "usr" / name).mkdir(exist_ok=True)
        (root / name).symlink_to(f"usr/{name}")
    python_directory = Path(sysconfig.get_path("stdlib"))
    programs = [*HOST_PROGRAMS, sys.executable, VENTOD, VENTOCTL]
    specifications = [find_spec(name) for name in PYTHON_PACKAGES]
    for path in (
        *list_libraries([*programs, *root.glob("usr/sbin/*"), *python_directory.glob("lib-dynload/*.so")]),
        *programs,
        python_directory,
        *((spec.submodule_search_locations or [spec.origin])[0] for spec in specifications),
        *(PROJECT_DIRECTORY / path for path in PROJECT_PATHS),
    ):
        copy_to_root(path, root)
    shutil.copy(Path(__file__).with_name("guest-init"), root / "init")


def run_in_guest(arguments, work_directory):
    """Runs `arguments` in the project's directory. Returns whether that succeeded, and the console output."""
    assert (GUEST_DIRECTORY / "vmlinuz").exists(), f"{GUEST_DIRECTORY} has no kernel; run 'make radio-guest'"
    root = work_directory / "root"
    populate_root(root)
    arguments = ["env", f"VENTO_BIN_DIR={VENTOD.parent}", *arguments]
    (root / "command").write_text(f"cd {shlex.quote(str(PROJECT_DIRECTORY))} && {shlex.join(arguments)}\n")
    subprocess.run("find . | cpio --quiet -o -H newc >../initramfs", shell=True, cwd=root, check=True)
    result = subprocess.run(
        [*QEMU_COMMAND, "-kernel", GUEST_DIRECTORY / "vmlinuz", "-initrd", work_directory / "initramfs"],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        text=True,
        errors="replace",
        timeout=HOST_TIMEOUT_S,
        check=True,
    )
    return "guest exit status: 0\n" in result.stdout, result.stdout

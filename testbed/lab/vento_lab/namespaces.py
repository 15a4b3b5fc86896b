"""Anonymous network namespaces. The kernel removes each one with its last descriptor and process."""

import ctypes
import os
import resource
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from .errors import LabError

_CLONE_NEWNS = 0x20000
_CLONE_NEWUSER = 0x10000000
_CLONE_NEWNET = 0x40000000
_MS_REC_PRIVATE = 0x44000
_CURRENT_NAMESPACE = "/proc/thread-self/ns/net"
_SPARE_DESCRIPTOR_COUNT = 256

# The os module has unshare and setns only from Python 3.12.
_libc = ctypes.CDLL(None, use_errno=True)


def _check_result(result: int, action: str) -> None:
    if result != 0:
        reason = os.strerror(ctypes.get_errno())
        raise LabError(f"cannot {action}: {reason}; the lab needs root or unprivileged user namespaces")


def enter_user_namespace() -> None:
    """Moves an unprivileged, single-threaded process into user, mount and network namespaces of its own."""
    user_id, group_id = os.geteuid(), os.getegid()
    if user_id == 0:
        return
    _check_result(_libc.unshare(_CLONE_NEWUSER | _CLONE_NEWNS | _CLONE_NEWNET), "create a user namespace")
    Path("/proc/self/setgroups").write_text("deny")
    Path("/proc/self/uid_map").write_text(f"0 {user_id} 1")
    Path("/proc/self/gid_map").write_text(f"0 {group_id} 1")


def is_host_root() -> bool:
    """Unlike os.geteuid, it distinguishes the root of a user namespace that has only one user."""
    return os.geteuid() == 0 and Path("/proc/self/uid_map").read_text().split()[2] != "1"


@contextmanager
def enter_private_mounts() -> Iterator[None]:
    """Only this thread, and the processes that it starts in the block, see each other's mounts."""
    working_directory = os.getcwd()
    with open("/proc/thread-self/ns/mnt", "rb") as previous_namespace:
        _check_result(_libc.unshare(_CLONE_NEWNS), "create a mount namespace")
        try:
            result = _libc.mount(None, b"/", None, ctypes.c_ulong(_MS_REC_PRIVATE), None)
            _check_result(result, "make the mounts private")
            yield
        finally:
            _check_result(_libc.setns(previous_namespace.fileno(), _CLONE_NEWNS), "switch mount namespaces")
            os.chdir(working_directory)


def raise_descriptor_limit(node_count: int) -> None:
    required_count = 2 * node_count + _SPARE_DESCRIPTOR_COUNT
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit < required_count:
        raise LabError(f"{node_count} nodes need {required_count} open files; 'ulimit -Hn' is {hard_limit}")
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


@contextmanager
def _restore_namespace() -> Iterator[None]:
    descriptor = os.open(_CURRENT_NAMESPACE, os.O_RDONLY)
    try:
        yield
    finally:
        result = _libc.setns(descriptor, _CLONE_NEWNET)
        os.close(descriptor)
        _check_result(result, "switch network namespaces")


class Namespace:
    def __init__(self) -> None:
        with _restore_namespace():
            _check_result(_libc.unshare(_CLONE_NEWNET), "create a network namespace")
            self._descriptor = os.open(_CURRENT_NAMESPACE, os.O_RDONLY)
        # Other processes open the namespace by this path.
        self.path = f"/proc/{os.readlink('/proc/self')}/fd/{self._descriptor}"

    @contextmanager
    def enter(self) -> Iterator[None]:
        """Sockets and processes that this thread creates in the block belong to the namespace."""
        with _restore_namespace():
            _check_result(_libc.setns(self._descriptor, _CLONE_NEWNET), "enter a network namespace")
            yield

    def write_ipv6_settings(self, settings: Mapping[str, int]) -> None:
        """Call it from one thread at a time: concurrent writers spin on the kernel's RTNL lock."""
        with self.enter():
            # Resolving this path takes time in proportion to the namespace count, so it happens only once.
            directory = os.open("/proc/sys/net/ipv6/conf", os.O_PATH)
            try:
                for name, value in settings.items():
                    with open(name, "wb", buffering=0, opener=partial(os.open, dir_fd=directory)) as file:
                        file.write(b"%d" % value)
            finally:
                os.close(directory)

    def close(self) -> None:
        os.close(self._descriptor)

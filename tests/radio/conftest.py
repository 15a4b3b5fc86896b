"""On the host, each test of this directory boots a guest, whose own pytest runs the test function."""

import os
import platform
import sys
import tempfile
from pathlib import Path

import pytest
from guest import run_in_guest
from radio_network import RadioNetwork

IS_GUEST = "VENTO_GUEST" in os.environ
GUEST_PYTEST_COMMAND = [sys.executable, "-m", "pytest", "-qs", "-o", "addopts=", "--color=no", "--tb=short"]


@pytest.fixture
def network():
    if not IS_GUEST:
        yield None
        return
    instance = RadioNetwork()
    yield instance
    instance.close()


def pytest_pyfunc_call(pyfuncitem):
    if IS_GUEST:
        return None
    if platform.machine() != "x86_64":
        pytest.skip("the guest runs the host's programs on an x86-64 kernel")
    with tempfile.TemporaryDirectory() as directory:
        has_passed, output = run_in_guest([*GUEST_PYTEST_COMMAND, pyfuncitem.nodeid], Path(directory))
    print(output)
    if not has_passed:
        pytest.fail("the test failed in the guest", pytrace=False)
    return True

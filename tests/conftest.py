import getpass
import os
import subprocess

import pytest
from vento_lab.namespaces import enter_user_namespace, is_host_root


def pytest_configure():
    """An unprivileged run enters the lab's user namespace while it has one thread and no workers."""
    if os.geteuid() != 0:
        # pytest names its temporary directory after the user.
        os.environ["LOGNAME"] = getpass.getuser()
        enter_user_namespace()
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def pytest_runtest_setup(item):
    # The audit imports nothing from the lab, and takes user ID 0 for the host's root.
    if item.path.name == "test_audit_daemons.py" and not is_host_root():
        pytest.skip("the recorder needs root")

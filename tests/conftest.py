import os
import subprocess

from vento_lab.namespaces import enter_user_namespace


def pytest_configure():
    """An unprivileged run enters the lab's user namespace while it has one thread and no workers."""
    if os.geteuid() != 0:
        enter_user_namespace()
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

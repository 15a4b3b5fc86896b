"""Each shared library adds its mapped code to the resident memory of ventod."""

import subprocess

from vento_lab import get_program_path


def test_daemon_loads_libm_only_through_a_shared_libstdcxx():
    libraries = subprocess.check_output(["ldd", get_program_path("ventod")], text=True)
    assert "libmnl.so" in libraries
    # Only sanitizer builds link libstdc++ dynamically.
    assert ("libm.so" in libraries) == ("libstdc++.so" in libraries)

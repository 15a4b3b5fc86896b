import tempfile
from pathlib import Path

import pytest
from daemon_network import Network


@pytest.fixture
def network():
    # The paths of pytest's tmp_path can exceed the 107 bytes of a Unix socket address.
    with tempfile.TemporaryDirectory(prefix="vento-") as directory:
        instance = Network(Path(directory))
        yield instance
        instance.close()


@pytest.fixture
def pair(network):
    """Two settled daemons on one link."""
    return network.start_chain(2)


@pytest.fixture
def chain(network):
    """Three settled daemons in a line."""
    return network.start_chain(3)

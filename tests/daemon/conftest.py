import pytest
from daemon_network import Network


@pytest.fixture
def network():
    instance = Network()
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

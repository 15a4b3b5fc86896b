"""One TCP connection for each flow, from its source to the stable address of its target."""

import contextlib
import socket

CHUNK = bytes(4000)  # Several segments of the maximum size.
CONNECT_POLL_COUNT = 5


class Stream:
    """Nonblocking sockets of both ends. Each connection attempt has a listener of its own."""

    def __init__(self, network, source, target, target_address):
        self.sockets = contextlib.ExitStack()
        self.client, self.listener = (self.open_socket(network, node) for node in (source, target))
        self.server, self.poll_count = None, 0
        self.listener.listen()
        host = socket.inet_ntop(socket.AF_INET6, bytes.fromhex(target_address))
        self.client.connect_ex((host, self.listener.getsockname()[1]))

    def open_socket(self, network, node):
        with network.enter_node(node):
            endpoint = socket.socket(socket.AF_INET6, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        return self.sockets.enter_context(endpoint)

    def transfer_chunk(self):
        """Returns the number of bytes received. Raises OSError if the attempt or the connection failed."""
        self.poll_count += 1
        if self.server is None:
            try:
                self.server = self.sockets.enter_context(self.listener.accept()[0])
            except BlockingIOError:
                if self.poll_count >= CONNECT_POLL_COUNT:
                    raise
                return 0
        with contextlib.suppress(BlockingIOError):
            self.client.send(CHUNK)
        with contextlib.suppress(BlockingIOError):
            return len(self.server.recv(1 << 20, socket.MSG_DONTWAIT))
        return 0

"""One TCP connection for each flow, from its source to the stable address of its target."""

import contextlib
import hashlib
import socket
import struct

CHUNK_BYTES = 4000  # Several segments of the maximum size.
PEAK_CHUNK_COUNT = 4
CONNECT_POLL_COUNT = 5
TCP_INFO = struct.Struct("3xBB3xI12xI40xI28xIQ")
TCP_INFO_FIELDS = (
    "probe_count",
    "backoff",
    "rto_us",
    "unacked_count",
    "rtt_us",
    "retransmission_count",
    "pacing_rate",
)


def build_chunk(stream_name, index):
    """No two chunks of a run are equal, so lost, repeated, reordered and misdelivered data all differ."""
    return hashlib.shake_128(f"{stream_name}-{index}".encode()).digest(CHUNK_BYTES)


class ChunkVerifier:
    def __init__(self, stream_name):
        self.stream_name, self.index, self.pending = stream_name, 0, b""

    def count_corrupt_chunks(self, data):
        """Appends data to the stream, and compares each chunk that it completes with the sent one."""
        self.pending, corrupt_count = self.pending + data, 0
        while len(self.pending) >= CHUNK_BYTES:
            chunk, self.pending = self.pending[:CHUNK_BYTES], self.pending[CHUNK_BYTES:]
            corrupt_count += chunk != build_chunk(self.stream_name, self.index)
            self.index += 1
        return corrupt_count


class Stream:
    """Nonblocking sockets of both ends. Each connection attempt has a listener of its own."""

    def __init__(self, network, source, target, target_address):
        self.sockets = contextlib.ExitStack()
        self.client, self.listener = (self.open_socket(network, node) for node in (source, target))
        self.server, self.poll_count = None, 0
        self.listener.listen()
        self.verifier = ChunkVerifier(f"{source}-{target}-{self.listener.getsockname()[1]}")
        self.chunk_count, self.unsent = 0, b""
        host = socket.inet_ntop(socket.AF_INET6, bytes.fromhex(target_address))
        self.client.connect_ex((host, self.listener.getsockname()[1]))

    def open_socket(self, network, node):
        with network.enter_node(node):
            endpoint = socket.socket(socket.AF_INET6, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        return self.sockets.enter_context(endpoint)

    def get_sender_state(self):
        info = self.client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO.size)
        return dict(zip(TCP_INFO_FIELDS, TCP_INFO.unpack(info)))

    def transfer_chunks(self, is_peak):
        """Returns the bytes received. Raises OSError if the attempt or the connection failed."""
        self.poll_count += 1
        if self.server is None:
            try:
                self.server = self.sockets.enter_context(self.listener.accept()[0])
            except BlockingIOError:
                if self.poll_count >= CONNECT_POLL_COUNT:
                    raise
                return b""
        while len(self.unsent) < CHUNK_BYTES * (PEAK_CHUNK_COUNT if is_peak else 1):
            self.unsent += build_chunk(self.verifier.stream_name, self.chunk_count)
            self.chunk_count += 1
        with contextlib.suppress(BlockingIOError):
            sent_bytes = self.client.send(self.unsent)
            self.unsent = self.unsent[sent_bytes:]
        with contextlib.suppress(BlockingIOError):
            return self.server.recv(1 << 20, socket.MSG_DONTWAIT)
        return b""

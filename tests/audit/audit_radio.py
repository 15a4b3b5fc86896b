"""Radio links: a TAP device at each end, and a relay that adds delay, a rate limit and random loss."""

import contextlib
import fcntl
import heapq
import itertools
import os
import random
import select
import struct
import time

TUNSETIFF, TUNSETIFINDEX, TUNSETCARRIER, IFF_TAP_NO_PI = 0x400454CA, 0x400454DA, 0x400454E2, 0x1002
# The relay delays packets with this marker but never drops them, so each loss of one is the mesh's.
PROBE_MARKER = b"audit-probe"
QUEUE_LIMIT_S = 0.05
MAX_FRAME_BYTES = 2048
HEADER_BYTES = 128  # Includes the TCP ports and sequence number of an encapsulated packet.
MIN_STALL_S, IDLE_POLL_S = 0.02, 0.01
RELAY_COUNT = 3  # Processes, each with its share of the links.


def open_tap(name, interface_index):
    """Creates a TAP device without carrier in the calling thread's namespace, and returns its descriptor."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFINDEX, struct.pack("i", interface_index))
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TAP_NO_PI))
    set_carrier(descriptor, False)
    return descriptor


def set_carrier(descriptor, has_carrier):
    fcntl.ioctl(descriptor, TUNSETCARRIER, struct.pack("i", has_carrier))


class Direction:
    """One direction of a link, with a tail-drop queue."""

    def __init__(self, end, output_descriptor, conditions, generator):
        self.end, self.output_descriptor, self.generator = end, output_descriptor, generator
        self.seconds_per_byte = 8 / (conditions["rate_kbit"] * 1000)
        self.delay_s, self.loss = conditions["delay_ms"] / 1000, conditions["loss_percent"] / 100
        self.idle_time, self.overflow_count = 0, 0

    def schedule_frame(self, frame, now):
        """Returns the arrival time of frame, or None if the link drops it."""
        start = max(now, self.idle_time)
        if start - now > QUEUE_LIMIT_S and PROBE_MARKER not in frame:
            self.overflow_count += 1
            return None
        self.idle_time = start + len(frame) * self.seconds_per_byte
        if self.generator.random() < self.loss and PROBE_MARKER not in frame:
            return None
        return self.idle_time + self.delay_s


class Relay:
    def __init__(self, plan, taps, relay_index, write_entry):
        self.write_entry, self.directions = write_entry, {}
        self.frames, self.sequence = [], itertools.count()  # A heap, ordered by arrival time.
        generator = random.Random(f"{plan['name']}-{relay_index}")
        links = list(zip(plan["links"], plan["link_conditions"]))
        for (first, second), conditions in links[relay_index::RELAY_COUNT]:
            for end in (first, second), (second, first):
                self.directions[taps[end]] = Direction(end, taps[end[::-1]], conditions, generator)

    def record_overflows(self):
        for direction in self.directions.values():
            if direction.overflow_count:
                self.write_entry("overflow", link=direction.end, frame_count=direction.overflow_count)
                direction.overflow_count = 0

    def read_frames(self, descriptor, now):
        direction = self.directions[descriptor]
        try:
            while True:
                frame = os.read(descriptor, MAX_FRAME_BYTES)
                if arrival := direction.schedule_frame(frame, now):
                    item = arrival, next(self.sequence), direction.output_descriptor, frame
                    heapq.heappush(self.frames, item)
                else:
                    self.write_entry("drop", link=direction.end, headers=frame[:HEADER_BYTES].hex())
        except BlockingIOError:
            return

    def write_frames(self, now):
        while self.frames and self.frames[0][0] <= now:
            _, _, descriptor, frame = heapq.heappop(self.frames)
            with contextlib.suppress(OSError):  # EIO: the receiving interface is down.
                os.write(descriptor, frame)

    def run_until_closed(self, stop_descriptor):
        """Each iteration empties every device, so its duration bounds the delay that the relay adds."""
        poller, now, report_time = select.epoll(), time.monotonic(), 0
        for descriptor in [*self.directions, stop_descriptor]:
            poller.register(descriptor, select.EPOLLIN)
        while True:
            events = poller.poll(max(0, self.frames[0][0] - time.monotonic()) if self.frames else IDLE_POLL_S)
            previous_time, now = now, time.monotonic()
            if now - previous_time > MIN_STALL_S:
                self.write_entry("stall", cause="relay", duration_s=now - previous_time)
            for descriptor, _ in events:
                if descriptor == stop_descriptor:
                    return
                self.read_frames(descriptor, now)
            self.write_frames(now)
            if now >= report_time:
                report_time = now + 1
                self.record_overflows()

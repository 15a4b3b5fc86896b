"""Records kernel addresses and routes, and runs a UDP echo client and server on every node, and TCP flows."""

import errno
import json
import random
import select
import socket
import struct
import time

from audit_network import INTERFACE_INDEX_BASE
from audit_radio import PROBE_MARKER
from audit_streams import Stream

RTM_NEWADDR, RTM_DELADDR, RTM_NEWROUTE, RTM_DELROUTE, RTM_NEWNSID = 20, 21, 24, 25, 88
RTMGRP_IPV6_IFADDR, RTMGRP_IPV6_ROUTE = 0x100, 0x400
SOL_NETLINK, NETLINK_LISTEN_ALL_NSID, SO_RCVBUFFORCE = 270, 8, 33
NETNSA_NSID, NETNSA_FD, NLM_F_REQUEST_ACK = 1, 3, 5
IFA_ADDRESS, IFA_CACHEINFO, IFA_F_DEPRECATED = 1, 6, 0x20
RTA_DST, RTA_OIF, RTA_PRIORITY, RT_TABLE_MAIN, RTN_UNICAST = 1, 4, 6, 254, 1
ECHO_PORT = 7000
PACKET = struct.Struct("!Q?91s")  # Round number, reply flag and marker, padded to 100 bytes.
TICK_S = 0.02
PEAK_LEAD_S, PEAK_TAIL_S = 3, 3  # TCP sends at its peak rate this long before and after an operation.


def read_clock():
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def write_entry(output, entry_type, **fields):
    output.write(json.dumps({"t": read_clock(), "type": entry_type, **fields}) + "\n")


def parse_attributes(message, offset):
    attributes = {}
    while offset < len(message):
        length, attribute_type = struct.unpack_from("HH", message, offset)
        attributes[attribute_type] = message[offset:][4:length]
        offset += (length + 3) & ~3
    return attributes


def open_monitor(namespaces):
    """One socket receives the events of all namespaces, so their order is exact under any host load."""
    monitor = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, socket.NETLINK_ROUTE)
    monitor.bind((0, RTMGRP_IPV6_IFADDR | RTMGRP_IPV6_ROUTE))
    for node, descriptor in enumerate(namespaces):
        body = struct.pack("4xHHiHHi", 8, NETNSA_NSID, node, 8, NETNSA_FD, descriptor)
        monitor.send(struct.pack("IHHII", 16 + len(body), RTM_NEWNSID, NLM_F_REQUEST_ACK, 0, 0) + body)
        if error := struct.unpack_from("i", monitor.recv(4096), 16)[0]:
            raise OSError(-error, f"RTM_NEWNSID failed for node {node}")
    monitor.setsockopt(SOL_NETLINK, NETLINK_LISTEN_ALL_NSID, 1)
    monitor.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 28)
    monitor.setblocking(False)
    return monitor


class Observer:
    def __init__(self, network, output, operation_times):
        self.operation_times = operation_times  # Of the previous and the next operation, in shared memory.
        self.network, self.flows, self.output = network, network.plan["flows"], output
        self.streams = {}  # (source, target) -> Stream
        self.generator = random.Random(network.plan["name"])
        self.monitor = open_monitor(network.namespaces)
        self.nodes = range(len(network.namespaces))
        self.locators = [set() for _ in self.nodes]
        self.stable_addresses, self.sockets, self.round_number = {}, [], 0
        for node in self.nodes:
            with network.enter_node(node):
                client = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
            client.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 22)
            client.bind(("::", ECHO_PORT))
            self.sockets.append(client)

    def record_address(self, node, message, present):
        attributes = parse_attributes(message, 24)
        address = attributes[IFA_ADDRESS].hex()
        if address.startswith("fc") and present:
            self.stable_addresses[node] = address
            write_entry(self.output, "stable_address", node=node, address=address)
        elif address.startswith("fd76"):
            (self.locators[node].add if present else self.locators[node].discard)(address)
            fields = {"node": node, "address": address, "present": present}
            fields["preferred"] = not message[18] & IFA_F_DEPRECATED
            fields["lifetime_s"] = struct.unpack_from("II", attributes[IFA_CACHEINFO])[1]
            write_entry(self.output, "locator", **fields)

    def record_route(self, node, message, present):
        attributes = parse_attributes(message, 28)
        prefix = attributes.get(RTA_DST, b"").hex()[: message[17] // 4]
        if message[20] != RT_TABLE_MAIN or not prefix.startswith("fd76"):
            return
        (index,), (metric,) = (struct.unpack("I", attributes[key]) for key in (RTA_OIF, RTA_PRIORITY))
        is_forwarding = message[23] == RTN_UNICAST and index >= INTERFACE_INDEX_BASE
        peer = index - INTERFACE_INDEX_BASE if is_forwarding else None
        write_entry(self.output, "route", node=node, prefix=prefix, metric=metric, peer=peer, present=present)

    def drain_monitor(self):
        """An overrun raises ENOBUFS, which ends the run: an incomplete record proves nothing."""
        while True:
            try:
                message, ancillary, _, _ = self.monitor.recvmsg(8192, 64)
            except BlockingIOError:
                return
            if not ancillary:
                continue  # An event of the recorder's own namespace.
            (node,), (kind,) = struct.unpack("i", ancillary[0][2]), struct.unpack_from("H", message, 4)
            if kind in (RTM_NEWADDR, RTM_DELADDR):
                self.record_address(node, message, kind == RTM_NEWADDR)
            elif kind in (RTM_NEWROUTE, RTM_DELROUTE):
                self.record_route(node, message, kind == RTM_NEWROUTE)

    def send_packet(self, node, payload, destination):
        try:
            self.sockets[node].sendto(payload, destination)
        except OSError as error:
            # The judge counts a packet that the sender's kernel refuses as lost.
            if error.errno not in (errno.ENETUNREACH, errno.EHOSTUNREACH, errno.EADDRNOTAVAIL, errno.EAGAIN):
                write_entry(self.output, "send_error", node=node, message=str(error))

    def send_round(self, kind, source, target):
        """Sends one numbered packet to each locator of target, or to its stable address."""
        addresses = self.locators[target]
        if kind == "stable":
            addresses = {self.stable_addresses.get(target)} - {None}
        self.round_number += 1
        write_entry(self.output, "sent", number=self.round_number, kind=kind, source=source, target=target)
        for address in addresses:
            destination = socket.inet_ntop(socket.AF_INET6, bytes.fromhex(address)), ECHO_PORT
            self.send_packet(source, PACKET.pack(self.round_number, False, PROBE_MARKER), destination)

    def receive_packets(self, node):
        while True:
            try:
                payload, sender = self.sockets[node].recvfrom(PACKET.size)
            except BlockingIOError:
                return
            number, is_reply, _ = PACKET.unpack(payload)
            entry_type = "reply" if is_reply else "request"
            write_entry(self.output, entry_type, number=number, node=node, source_prefix=sender[0][:4])
            if not is_reply:
                self.send_packet(node, PACKET.pack(number, True, PROBE_MARKER), sender)

    def is_peak(self):
        previous_time, next_time = self.operation_times
        return self.network.plan["has_radio_links"] and not (
            previous_time + PEAK_TAIL_S < read_clock() < next_time - PEAK_LEAD_S
        )

    def poll_stream(self, source, target):
        """Records the progress or the error of an established connection, and replaces a failed one."""
        pair = source, target
        if not {source, target} <= self.stable_addresses.keys():
            return
        if pair not in self.streams:
            self.streams[pair] = Stream(self.network, source, target, self.stable_addresses[target])
        stream, fields = self.streams[pair], {"source": source, "target": target}
        try:
            if data := stream.transfer_chunks(self.is_peak()):
                fields |= {
                    "byte_count": len(data),
                    "corrupt_count": stream.verifier.count_corrupt_chunks(data),
                }
                write_entry(self.output, "stream", error=None, **fields)
            elif stream.server is not None:
                write_entry(self.output, "idle_stream", **fields, **stream.get_sender_state())
        except OSError as error:
            if stream.server is not None:
                write_entry(self.output, "stream", error=str(error), **fields)
            self.streams.pop(pair).sockets.close()

    def send_rounds(self, tick):
        self.poll_stream(*self.flows[tick % len(self.flows)])
        rounds = [("flow", *flow) for flow in self.flows]
        rounds.append(("sample", *self.generator.sample(self.nodes, 2)))
        rounds.append(("stable", *self.flows[tick % len(self.flows)]))
        movers = [node for node in self.nodes if len(self.locators[node]) > 1]
        for target in self.generator.sample(movers, min(4, len(movers))):
            rounds.append(("mover", self.generator.choice(self.nodes), target))
        for kind, source, target in rounds:
            self.drain_monitor()
            if source != target:
                self.send_round(kind, source, target)

    def run_until_closed(self, stop_descriptor):
        nodes_by_descriptor = {client.fileno(): node for node, client in enumerate(self.sockets)}
        poller = select.epoll()
        for descriptor in [*nodes_by_descriptor, self.monitor.fileno(), stop_descriptor]:
            poller.register(descriptor, select.EPOLLIN)
        tick, deadline = 0, read_clock()
        while True:
            for descriptor, _ in poller.poll(max(0, deadline - read_clock())):
                if descriptor == stop_descriptor:
                    return
                if descriptor in nodes_by_descriptor:
                    self.receive_packets(nodes_by_descriptor[descriptor])
            self.drain_monitor()
            if (delay := read_clock() - deadline) >= 0:
                if delay > TICK_S:
                    write_entry(self.output, "stall", cause="observer", duration_s=delay)
                tick, deadline = tick + 1, read_clock() + TICK_S
                self.send_rounds(tick)

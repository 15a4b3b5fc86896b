"""Records the UDP frames that leave the interface in argv[1], and sends them again after a line of input."""

import select
import socket
import sys

ETH_P_ALL = 3
SOL_PACKET = 263
PACKET_VNET_HDR = 15
# After the virtio header, the Ethernet header and six bytes of the IPv6 header.
NEXT_HEADER_OFFSET = 10 + 14 + 6
PORT_OFFSET = 10 + 14 + 40 + 2
LINK_PORT = 26901

with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as packet_socket:
    # The virtio header preserves checksum offload, without which a veth peer drops the frame.
    packet_socket.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)
    packet_socket.bind((sys.argv[1], ETH_P_ALL))
    print("recording", flush=True)
    frames = []
    while sys.stdin not in select.select([packet_socket, sys.stdin], [], [])[0]:
        frame, (_, _, packet_type, *_) = packet_socket.recvfrom(2048)
        if packet_type == socket.PACKET_OUTGOING and frame[NEXT_HEADER_OFFSET] == socket.IPPROTO_UDP:
            frames.append(frame)
    for frame in frames:
        packet_socket.send(frame)
    # The daemon's counter of received packets omits the directory's datagrams.
    print(sum(int.from_bytes(frame[PORT_OFFSET:][:2]) == LINK_PORT for frame in frames))

"""A tunnel over UDP whose endpoints only this process knows. Like WireGuard, it pads and scrambles packets.

Arguments: tun|tap DEVICE REMOTE_ADDRESS
"""

import contextlib
import fcntl
import os
import select
import socket
import struct
import sys

PORT = 51820
TUNSETIFF = 0x400454CA
DEVICE_FLAGS = {"tun": 0x1001, "tap": 0x1002}
HEADER = struct.Struct("!H30x")
SCRAMBLING_TABLE = bytes(range(255, -1, -1))


def run_tunnel(mode, name, remote_address):
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), DEVICE_FLAGS[mode]))
    transport = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    transport.bind(("::", PORT))
    print("ready", flush=True)
    while True:
        for source in select.select([device, transport], [], [])[0]:
            with contextlib.suppress(OSError):  # The device may be down, or the route absent.
                if source == device:
                    packet = os.read(device, 2000)
                    payload = HEADER.pack(len(packet)) + packet + bytes(-len(packet) % 16)
                    transport.sendto(payload.translate(SCRAMBLING_TABLE), (remote_address, PORT))
                else:
                    payload = transport.recv(2000).translate(SCRAMBLING_TABLE)
                    os.write(device, payload[HEADER.size :][: HEADER.unpack_from(payload)[0]])


if __name__ == "__main__":
    run_tunnel(*sys.argv[1:])

"""A server and its clients for both IP versions, to be run in a network namespace.

    serve                  TCP and UDP port 7000. Prints the source of each datagram and connection
    udp ADDRESS            Sends one datagram from a connected socket, and prints the reply
    tcp ADDRESS SIZE       Uploads and downloads SIZE bytes
    stream ADDRESS         Downloads until the standard input closes, and prints the longest stall in seconds
"""

import contextlib
import select
import socket
import sys
import threading
import time

PORT = 7000


def format_source(source):
    return source[0].removeprefix("::ffff:")


def receive_bytes(connection, size):
    while size > 0:
        data = connection.recv(min(size, 65536))
        assert data, "the connection was closed"
        size -= len(data)


def serve_connection(connection):
    with connection:
        size = int(connection.recv(12, socket.MSG_WAITALL))
        while size < 0:
            connection.sendall(bytes(2000))
            time.sleep(0.01)
        receive_bytes(connection, size)
        connection.sendall(bytes(size))


def serve_clients():
    listener = socket.create_server(("::", PORT), family=socket.AF_INET6, dualstack_ipv6=True)
    receiver = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    receiver.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, 1)
    receiver.bind(("::", PORT))
    print("ready", flush=True)
    while True:
        if listener in select.select([listener, receiver], [], [])[0]:
            connection, source = listener.accept()
            print(format_source(source), flush=True)
            threading.Thread(target=serve_connection, args=[connection], daemon=True).start()
        else:
            _, destination, _, source = receiver.recvmsg(2000, 100)
            print(format_source(source), flush=True)
            with contextlib.suppress(OSError):  # The source may have no route.
                receiver.sendmsg([format_source(source).encode()], destination, 0, source)


def exchange_datagram(address, timeout_s="1", source="", size="1"):
    sender = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, socket.SOCK_DGRAM)
    sender.settimeout(float(timeout_s))
    if source:
        sender.bind((source, 0))
    sender.connect((address, PORT))
    sender.send(bytes(int(size)))
    print(sender.recv(100).decode())


def transfer_bytes(address, size, timeout_s):
    connection = socket.create_connection((address, PORT), float(timeout_s))
    connection.sendall(size.zfill(12).encode() + bytes(int(size)))
    receive_bytes(connection, int(size))


def download_stream(address):
    connection = socket.create_connection((address, PORT), 20)
    connection.sendall(b"-1".rjust(12))
    receive_bytes(connection, 1)
    print("ready", flush=True)
    longest_stall_s = 0.0
    remaining_count = 100
    while remaining_count > 0:
        start_time = time.monotonic()
        receive_bytes(connection, 2000)
        longest_stall_s = max(longest_stall_s, time.monotonic() - start_time)
        remaining_count -= len(select.select([sys.stdin], [], [], 0)[0])
    print(longest_stall_s)


if __name__ == "__main__":
    commands = {
        "serve": serve_clients,
        "udp": exchange_datagram,
        "tcp": transfer_bytes,
        "stream": download_stream,
    }
    commands[sys.argv[1]](*sys.argv[2:])

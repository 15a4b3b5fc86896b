"""The two ends of a curl download and of an interactive TCP session. Each prints its result as JSON.

They are processes of their own, so that a pause of the lab's interpreter is not taken for a stall.
Without arguments this is the server. With the server's address it is the client, which runs until its
standard input ends.
"""

import hashlib
import json
import os
import socket
import subprocess
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import pairwise

_HTTP_PORT, _ECHO_PORT = 8080, 8007
_WRITE_INTERVAL_S = 0.02
_TIMEOUT_S = 90


def _serve_echo(connection: socket.socket) -> None:
    while character := connection.recv(1):
        connection.sendall(character)


def _run_server(pool: ThreadPoolExecutor) -> dict[str, object]:
    listeners = [
        socket.create_server(("::", port), family=socket.AF_INET6) for port in (_HTTP_PORT, _ECHO_PORT)
    ]
    print("listening", flush=True)
    download, session = (listener.accept()[0] for listener in listeners)
    print("connected", flush=True)
    echo = pool.submit(_serve_echo, session)
    digest = hashlib.sha256()
    download.recv(4096)
    download.sendall(b"HTTP/1.0 200 OK\r\n\r\n")
    while not echo.done():
        digest.update(block := os.urandom(4096))
        download.sendall(block)
        time.sleep(_WRITE_INTERVAL_S)
    echo.result()
    return {"digest": digest.hexdigest()}


def _type_characters(address: str, stop_request: Future[str]) -> float:
    """Returns the longest round trip in seconds."""
    max_delay_s = 0.0
    with socket.create_connection((address, _ECHO_PORT)) as session:
        while not stop_request.done():
            start_s = time.monotonic()
            session.sendall(b"x")
            if session.recv(1) != b"x":
                raise ConnectionError("the interactive session ended")
            max_delay_s = max(max_delay_s, time.monotonic() - start_s)
            time.sleep(_WRITE_INTERVAL_S)
    return max_delay_s


def _run_client(pool: ThreadPoolExecutor, address: str) -> dict[str, object]:
    session = pool.submit(_type_characters, address, pool.submit(sys.stdin.read))
    digest, arrival_times = hashlib.sha256(), []
    command = f"curl -sSN --noproxy * -y {_TIMEOUT_S} http://[{address}]:{_HTTP_PORT}/"
    with subprocess.Popen(command.split(), stdout=subprocess.PIPE, bufsize=0) as curl:
        while curl.stdout and (block := curl.stdout.read(65536)):
            digest.update(block)
            arrival_times.append(time.monotonic())
    if curl.returncode != 0:
        raise ConnectionError(f"curl exited with status {curl.returncode}")
    return {
        "digest": digest.hexdigest(),
        "session_stall_s": session.result(),
        "curl_stall_s": max(later - earlier for earlier, later in pairwise(arrival_times)),
    }


if __name__ == "__main__":
    socket.setdefaulttimeout(_TIMEOUT_S)
    with ThreadPoolExecutor() as executor:
        print(json.dumps(_run_client(executor, sys.argv[1]) if sys.argv[1:] else _run_server(executor)))

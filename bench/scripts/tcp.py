#!/usr/bin/env python3
"""Bare TCP between machines: the limit that the plain baseline is held against.

  on each server:         tcp.py sink HOST:PORT
  on every node at once:  tcp.py send BYTES HOST:PORT...

A sink throws away what it gets, and ends when nobody has come for a minute. A sender shares its
bytes among its sinks, the quicker ones taking more, and prints one line of JSON.
"""

import json
import os
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Thread

BLOCK = 1 << 20
TIMEOUT = 60


def endpoint(address):
    host, _, port = address.rpartition(":")
    return host, int(port)


def drain(connection):
    block = bytearray(BLOCK)
    with connection:
        while connection.recv_into(block):
            pass


def sink(address):
    with socket.create_server(endpoint(address), backlog=1024) as listener:
        listener.settimeout(TIMEOUT)
        try:
            while True:
                Thread(target=drain, args=[listener.accept()[0]]).start()
        except TimeoutError:
            pass


def send(total, *addresses):
    connections = [socket.create_connection(endpoint(address)) for address in addresses]
    block, count = os.urandom(BLOCK), -(-int(total) // BLOCK)
    blocks = iter(range(count))

    def pour(connection):
        for _ in blocks:
            connection.sendall(block)
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)  # The sink closes once it has everything.

    started = time.monotonic()
    with ThreadPoolExecutor(len(connections)) as threads:
        list(threads.map(pour, connections))
    print(json.dumps({"bytes": count * BLOCK, "seconds": time.monotonic() - started}))


if __name__ == "__main__":
    if len(sys.argv) < 3 or sys.argv[1] not in ("sink", "send"):
        sys.exit(__doc__)
    (sink if sys.argv[1] == "sink" else send)(*sys.argv[2:])

"""Anybody on the node can connect to what a job listens on. That must not make its calls fail."""

import os
import resource
import selectors
import socket
import time
from pathlib import Path

from rig import TIMEOUT, Rig

CONNECTIONS = 1100
BULK = 16 << 20


def listening(process):
    """The family and address of each TCP port and abstract socket on which a process listens."""
    opened = {os.readlink(link) for link in Path(f"/proc/{process}/fd").iterdir()}
    found = set()
    for row in map(str.split, Path("/proc/net/tcp").read_text().splitlines()):
        if row[3] == "0A" and f"socket:[{row[9]}]" in opened:
            ip, port = row[1].split(":")
            found.add((socket.AF_INET, (socket.inet_ntoa(bytes.fromhex(ip)[::-1]), int(port, 16))))
    for row in map(str.split, Path("/proc/net/unix").read_text().splitlines()):
        if row[3] == "00010000" and f"socket:[{row[6]}]" in opened:
            found.add((socket.AF_UNIX, row[7].replace("@", "\0", 1)))
    return found


class Strangers(Rig):
    def go_on(self, job):
        job.stdin.write("\n")
        job.stdin.flush()

    def connect(self, selector, place):
        family, address = place
        connection = socket.socket(family)
        connection.setblocking(False)
        connection.connect_ex(address)
        selector.register(connection, selectors.EVENT_READ, place)

    def crowd_until_it_ends(self, job, places):
        """Lets the job go on amid idle connections, and replaces each one that it hangs up on."""
        selector = self.enterContext(selectors.DefaultSelector())
        self.addCleanup(lambda: [key.fileobj.close() for key in selector.get_map().values()])
        for place in places:
            for _ in range(CONNECTIONS):
                self.connect(selector, place)
        self.go_on(job)
        deadline = time.monotonic() + TIMEOUT
        while job.poll() is None:
            self.assertLess(time.monotonic(), deadline)
            for key, _ in selector.select(0.1):
                selector.unregister(key.fileobj).fileobj.close()
                self.connect(selector, key.data)

    def test_idle_connections_to_rank_zero_fail_no_call(self):
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        job = self.launch("mpich", 2, self.compile("mpicc.mpich", "strangers.c"))
        of_mpi = listening(int(job.stdout.readline()))
        self.go_on(job)
        of_sheaf = listening(int(job.stdout.readline())) - of_mpi
        # The hub's port, and the two of the node's leader.
        self.assertGreaterEqual(len(of_sheaf), 3)
        self.crowd_until_it_ends(job, of_sheaf)
        self.finish(job)
        self.assertTrue(self.export("state").read_bytes() == b"cc".ljust(2 * BULK, b"b"))


class StrangersInFolder(Strangers):
    folder_format = "segments"

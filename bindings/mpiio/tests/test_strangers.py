"""Anybody on the node can connect to what a job listens on. That must not make its calls fail."""

import resource
import selectors
import socket
import time

from rig import TIMEOUT, Rig, sockets_of

CONNECTIONS = 1100
BULK = 16 << 20


def listening(process):
    """The family and address of each TCP port and abstract socket on which a process listens."""
    found = set()
    for row in sockets_of(process, "tcp"):
        if row[3] == "0A":
            ip, port = row[1].split(":")
            found.add((socket.AF_INET, (socket.inet_ntoa(bytes.fromhex(ip)[::-1]), int(port, 16))))
    for row in sockets_of(process, "unix"):
        if row[3] == "00010000":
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
        of_mpi = listening(int(job.read_line()))
        self.go_on(job)
        of_sheaf = listening(int(job.read_line())) - of_mpi
        # The hub's port, and the two of the node's leader.
        self.assertGreaterEqual(len(of_sheaf), 3)
        self.crowd_until_it_ends(job, of_sheaf)
        self.finish(job)
        self.assertTrue(self.export("state").read_bytes() == b"cc".ljust(2 * BULK, b"b"))


class StrangersInFolder(Strangers):
    folder_format = "segments"

    def setUp(self):
        super().setUp()
        # Otherwise two ranks store their bytes by themselves, and no leader listens.
        self.env["SHEAF_COMPRESS"] = "on"

#!/usr/bin/python3
"""Promise 75. A file is saved on six servers, which are then put into three racks. The disks have no room for its repair.
`sheaf status` loses its links to the servers, at a different point each time. It may say that redundancy is unknown, but must
not show full redundancy. In the control no link is lost."""
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

IS_CONTROL = sys.argv[1:] == ["control"]
SIZE, CUTS, NEVER = 16 * MiB, 12, 1 << 60


class Links:
    """Links to all servers, which break for good once these have sent `limit` bytes."""

    def __init__(self, cluster, limit=NEVER):
        self.cluster, self.limit, self.passed, self.counting = cluster, limit, 0, threading.Lock()

    def copy(self, source, sink, is_counted):
        with suppress(OSError):
            while data := source.recv(1 << 20):
                with self.counting:
                    self.passed += len(data) * is_counted
                if self.passed > self.limit:
                    break
                sink.sendall(data)
        for end in source, sink:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def accept(self, listener, address):
        while True:
            near, far = listener.accept()[0], socket.create_connection(address.rsplit(":", 1))
            for way in (near, far, False), (far, near, True):
                threading.Thread(target=self.copy, args=way, daemon=True).start()

    def degraded_bytes(self):
        cluster = self.cluster
        text, own = (cluster.dir / "cluster.toml").read_text(), cluster.dir / f"{new_name()}.toml"
        for server in cluster.role("server"):
            listener = socket.create_server(("127.0.0.1", 0))
            threading.Thread(target=self.accept, args=(listener, server["address"]), daemon=True).start()
            text = text.replace(f'"{server["address"]}"', f'"127.0.0.1:{listener.getsockname()[1]}"')
        own.write_text(text)
        return json.loads(cluster.sheaf("status", "--json", "--cluster", own).stdout)["degraded_bytes"]


def counts_for(pieces):
    def is_crowded():
        """Counts the bytes of an undisturbed status too."""
        whole.append(Links(cluster))
        return (whole[-1].degraded_bytes() or 0) >= MiB

    no_room, whole = SCRATCH / new_name(), []
    with Cluster(servers=6, aggregators=0, LD_PRELOAD=str(preload), NO_ROOM=str(no_room)) as cluster:
        with Job(cluster, ranks=1, nodes=1) as job:
            require(job.save(layout([pieces], SIZE), "f", 1).status == OK, "the save failed")
            job.leave()
        no_room.touch()
        file = cluster.dir / "cluster.toml"
        with_rack = lambda found: f'{found[0]}\nfailure_domain = "rack{int(found[1]) // 2}"'
        file.with_suffix(".new").write_text(re.sub(r'dir = "data/server-(\d)"', with_rack, file.read_text()))
        file.with_suffix(".new").rename(file)
        logs = lambda: "".join(map(read_or_empty, found_in(cluster.dir, "**/*.log")))
        require(eventually(lambda: "servers_changed" in logs(), 60), "the cluster did not take the racks")
        require(eventually(is_crowded, 60), "the file is not crowded")
        limits = [NEVER if IS_CONTROL else whole[-1].passed * (CUTS + cut) // (2 * CUTS) for cut in range(CUTS)]
        with ThreadPoolExecutor(CUTS) as pool:
            counts = list(pool.map(lambda limit: Links(cluster, limit).degraded_bytes(), limits))
        require(eventually(is_crowded, 60), "the file was repaired")
    return counts


preload = shim(Path(__file__).with_name("no_room_for_objects.c"))
# The first file's index is in its manifest, and the second's is read apart.
counts = counts_for([(0, SIZE)]) + counts_for([(i * 4096 + i**2 % 97, 3000 + i**3 % 887) for i in range(SIZE // 4096)])
verdict(0 not in counts, f"degraded_bytes was {counts}")

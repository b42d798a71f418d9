#!/usr/bin/python3
"""K25. With default settings, nobody without the key may read a checkpoint off the wire. A job reaches its own cluster through relays,
which look for its bytes in what they pass on."""
import socket
import threading
from contextlib import suppress
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Cluster, Job, MiB, OK, deal, image, layout, require, verdict

SIZE = 8 * MiB
passed = []


def listening_relay(address):
    listener = socket.create_server(("127.0.0.1", 0))

    def copy(source, sink):
        with suppress(OSError):
            while data := source.recv(MiB):
                passed.append(data)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def accept():
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", int(address[1])))
            for ends in (near, far), (far, near):
                threading.Thread(target=copy, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


with Cluster(servers=3, aggregators=0) as cluster:
    file = cluster.dir / "cluster.toml"
    relayed = file.with_name("relayed.toml")
    relayed.write_text(re.sub(r"127\.0\.0\.1:(\d+)", listening_relay, file.read_text()))
    with Job(cluster, 1, 1, SHEAF_CLUSTER=str(relayed)) as job:
        saved = job.save(layout(deal(SIZE, MiB, 1), SIZE), "f", 1)
    require(saved.status == OK, f"the save: {saved}")
wire, content = b"".join(passed), image(SIZE, 1)
require(len(wire) >= SIZE, "the bytes went round the relays")
seen = sum(content[at:at + 32] in wire for at in range(8192, SIZE, MiB))
verdict(not seen, f"{seen} of 8 samples of the checkpoint could be read on the wire")

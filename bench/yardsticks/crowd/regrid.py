#!/usr/bin/env python3
"""What a save costs, and a restart on three quarters of the nodes with other cuts. The last line is that restart's
bytes read from storage for each byte restored.

By default it uses a folder, and all nodes take pieces of 8 KB in turn. The data is small, so gathering is forced, as it
is chosen for any large save. Allow 8 MB of memory for each node, besides twice the data. Every byte is checked.

    --read-piece 9973                       every writer has bytes for every reader
    --across 32 --rows 234                  Cirrus-9's interleaving, with shuffled ranks
    --read-piece 1000                       columns of 1 KB, dealt in turn
    --read-across 1                         a transposed grid
    --across 1 --rows 30 --kilobytes 244    the root's costs alone
    --servers 24 --aggregators 128          separate aggregators
    --nodes 24 --kilobytes 225000 --piece 300 --read-piece 301 --pause 2
                                            a million pieces on each reader, of which two fall silent for a while
"""
import argparse
import os
import signal
import time
from collections.abc import Sequence

from rig import Cluster, Folder, Job, counts, descriptors, load, processor_seconds, status_of

# Long enough for links to the paused nodes to be given up.
PAUSE_SECONDS = 10


def pause(pids: Sequence[int]) -> None:
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def measure(label: str, job: Job, verb: str, size: int, helpers: Sequence[int], paused: int = 0) -> float:
    """Prints what one call costs the `job` and its `helpers`, and gives the bytes read for each of the file's."""
    def busy() -> float:
        return sum(map(processor_seconds, [*job.pids, *helpers]))

    root = job.pids[0]
    counts_before = counts()
    busy_before = busy()
    root_before = processor_seconds(root)
    job.start(verb, "f", 1)
    if paused:
        while (counts() - counts_before)["read_bytes"] < size // 10:
            time.sleep(0.01)
        pause(job.pids[-paused:])
    seconds = job.finish().seconds
    used = counts() - counts_before
    report = job.report()
    gigabytes = size / 1e9
    beside_data = max(status_of(pid, "VmHWM") for pid in job.pids) * 1024 - size / len(job.pids)
    print(f"{label:10} {seconds:6.2f} s at load {load()}; for each GB {(busy() - busy_before) / gigabytes:.1f} processor s, "
          f"{used['open'] / gigabytes:.0f} opens, {used['read'] / gigabytes:.0f} reads "
          f"of {used['read_bytes'] / max(1, used['read']) / 1000:.0f} KB; "
          f"read {used['read_bytes'] / size:.2f} x, between nodes {report['exchange_bytes'] / size:.2f} x; "
          f"{used['dials']} new connections, at most {max(map(descriptors, job.pids[1:]))} descriptors beside the root; "
          f"revoked {report['revoked']:.0f}; the fullest node has had {beside_data / 1e6:.0f} MB beside its data; "
          f"the root used {processor_seconds(root) - root_before:.2f} processor s "
          f"and has {status_of(root, 'RssAnon') // 1000} MB")
    return used["read_bytes"] / size


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    defaults = dict(servers=0, aggregators=0, nodes=256, kilobytes=2000, piece=8138, across=0, rows=1,
                    read_piece=10851, read_across=0, pause=0)
    for name, default in defaults.items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default)
    parser.add_argument("--domains", default="gather")
    options = parser.parse_args()
    size = options.nodes * options.kilobytes * 1000
    across = options.across or options.nodes
    readers = options.nodes * 3 // 4
    read_across = options.read_across or max(1, across * 3 // 4)
    is_transposed = options.read_across == 1
    read_rows = -(-size // options.read_piece // readers) if is_transposed else options.rows

    with Cluster(options.servers, options.aggregators) if options.servers else Folder() as store:
        roles = store.pids if isinstance(store, Cluster) else {}
        aggregators = [pid for (role, _), pid in roles.items() if role == "aggregator"]
        with Job(store, options.nodes, SHEAF_DOMAINS=options.domains) as job:
            job.layout(size, options.piece, across, options.rows)
            job.call("fill", 1)
            measure("save", job, "write", size, aggregators)
            measure("same grid", job, "read", size, aggregators)
        with Job(store, readers) as job:
            job.layout(size, options.read_piece, read_across, read_rows)
            amplification = measure("other grid", job, "read", size, aggregators, options.pause)
            measure("again", job, "read", size, aggregators)
    print(f"{amplification:.2f}")


main()

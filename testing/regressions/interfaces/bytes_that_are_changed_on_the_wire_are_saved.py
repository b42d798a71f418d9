#!/usr/bin/python3
"""Promises 77 and 78. With default settings, nobody may change a checkpoint on the wire. A relay changes five bytes of a save, in a way
that leaves any CRC-32C as it is. That must cost only the connection, in a folder and on servers. CONTROL=1 changes nothing."""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import OK, Cluster, Folder, Job, MiB, deal, layout, require, verdict
from tap import Tap

SIZE = 16 * MiB
POLYNOMIAL = bytes(5) if os.environ.get("CONTROL") else bytes.fromhex("f176ec0501")


def outcome(store):
    """The statuses of a save and of its read, and the wrong bytes."""
    changed = []

    def change(earlier, data):
        if changed or len(earlier) < 300_000 or len(data) < 1000:
            return data
        changed.append(True)
        at = len(data) // 2
        return data[:at] + bytes(one ^ other for one, other in zip(data[at:at + 5], POLYNOMIAL, strict=True)) + data[at + 5:]

    tap = Tap(change)
    load = layout(deal(SIZE, 4096, 2), SIZE)
    with Job(store, 2, 2, SHEAF_DOMAINS="contiguous", LD_PRELOAD=tap.shim, **tap.env) as job:
        saved = job.save(load, "f", 1)
        require(changed, "the bytes went round the relay")
        read = job.read(load, "f")
    return saved.status, read.status, read.wrong


found = {"folder": outcome(Folder())}
with Cluster(servers=4, aggregators=0) as cluster:
    found["servers"] = outcome(cluster)
verdict(set(found.values()) == {(OK, OK, 0)}, f"(save, read, wrong bytes): {found}")

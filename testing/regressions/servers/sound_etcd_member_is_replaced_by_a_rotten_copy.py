#!/usr/bin/python3
"""Promises 19 and 30: one of three catalog members stops no call.
A member that joins copies the leader's database, so one flipped bit in the head's value can come to be on two members.
Here it is put on two at once, while no server runs. The sound member must stay, and the next save must succeed."""
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

LOAD = layout(deal(MiB, 8192, 4), MiB)
NUMBER = rb"[\x80-\xff]*[\x00-\x7f]"
BEFORE_VALUE = re.compile(rb"items/head\x10" + NUMBER + rb"\x18" + NUMBER + rb"\x20" + NUMBER + rb"\x2a" + NUMBER)


def save(cluster, number):
    with Job(cluster, patience=120) as job:
        outcome = job.save(LOAD, "field", number) if job.joined.status == OK else job.joined
        if outcome.status == OK:
            job.leave()
        return outcome


with Cluster(3, 0, "etcd") as cluster:
    require(save(cluster, 1).status == OK, "the first save failed")
    kill_and_wait(*[server["pid"] for server in cluster.role("server")])
    # This and the wait below only give the bug its chance.
    time.sleep(2)
    for member in cluster.role("catalog")[1:]:
        # etcd reads its database through a mapping, and so sees the change at once.
        with open(cluster.dir / member["dir"] / "etcd/member/snap/db", "r+b", buffering=0) as database:
            stored = database.read()
            for found in BEFORE_VALUE.finditer(stored):
                # The record's checksum follows three bytes of header.
                at = found.end() + 4
                os.pwrite(database.fileno(), bytes([stored[at] ^ 1]), at)
    time.sleep(10)
    cluster.sheaf("up", cluster.dir)
    outcome = save(cluster, 2)
    # With a log as short as this, a member that is replaced replays it, and does not get the damage.
    replaced = (cluster.dir / "log/catalog-0.log").read_text().count("differs from both")
    verdict(outcome.status == OK and not replaced, f"the sound member was replaced {replaced} times, and the save gives {NAMES[outcome.status]}. {outcome.error}")

#!/usr/bin/python3
"""Row 155: `sheaf status` never gives zero for a count that it could not make.

A job has written to an open file, and has not synced. Nobody can count or repair what a lost server had of that. So redundancy is unknown
while a server is down, and after it has been replaced or dropped, until the file is closed. A restart with the disk, a file that is
opened after the loss, and a reader change nothing.
"""
import re

from changing import ClusterByHand, MiB, Steps, change_list, eventually, has_exposed_writes, require, verdict

SIZE = 8 * MiB


def expect(is_unknown, when):
    def is_right():
        return has_exposed_writes(cluster) if is_unknown else cluster.status()["degraded_bytes"] == 0
    if not eventually(is_right, 90):
        status = cluster.status()
        verdict(False, f"{when}, degraded_bytes is {status['degraded_bytes']} ({status.get('degraded_unknown')})")


def start(server):
    cluster.start("server", server["id"])
    require(eventually(lambda: cluster.is_up("server", server["id"]), 30), "the server did not start")


def writes(name):
    return [f"open a world new sheaf:{name}", f"write a 0+ {SIZE // 2} o", f"pause {name}", f"close a => close-{name}"]


with ClusterByHand(6, 0) as cluster:
    restarted, replaced, dropped = cluster.role("server")[2:5]
    steps = [*writes("first"), "open r world read sheaf:first", *writes("second"), "pause reading", "close r"]
    with Steps(cluster, steps) as job:
        job.reach("first")
        cluster.kill("server", restarted["id"])
        start(restarted)
        expect(False, "after a restart")
        cluster.destroy(replaced)
        start(replaced)
        expect(True, "after a disk was replaced")
        job.go("first"), job.reach("second")
        expect(False, "with a file that was opened after the loss")
        cluster.destroy(dropped)
        expect(True, "while a server is down")
        change_list(cluster, lambda text: re.sub(rf'\[\[servers\]\]\nid = {dropped["id"]}\n[^\[]*', "", text))
        expect(True, "after a dead server was dropped from the list")
        job.go("second"), job.reach("reading")
        expect(False, "with only a reader")
        job.go("reading"), job.finish()
    closes = [job.of("close-first"), job.of("close-second")]
verdict(closes == [[0, 0], [0, 0]], f"status was right throughout, and the closes give {closes}")

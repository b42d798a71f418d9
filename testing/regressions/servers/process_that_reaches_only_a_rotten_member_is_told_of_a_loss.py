#!/usr/bin/python3
"""Rows 163 and 13: any two etcd members with their data are enough, and an error has its cause.

One bit flips in the key of a file's record, in one member. A command that reaches only that member must not be told that the catalog
needs a recovery. The controls reach only a sound member, or all three.
"""
import os
import re

from by_hand import ClusterFile
from kit import Cluster, eventually, free_address, require, verdict

KEY = b"items/files/field"


def reaching_only(members):
    text = (cluster.dir / "cluster.toml").read_text()
    for other in cluster.role("catalog"):
        if other not in members:
            text = text.replace(f'"{other["address"]}"', f'"{free_address()}"')
    (cluster.dir / "cut-off.toml").write_text(text)
    return ClusterFile(cluster.dir / "cut-off.toml")


def listed_after_rot(members):
    # etcd may have copied the page meanwhile, so it is spoiled afresh each time.
    with open(database, "r+b", buffering=0) as file:
        for found in re.finditer(KEY, file.read()):
            os.pwrite(file.fileno(), b"h", found.start())
    return reaching_only(members).kept()


with Cluster(4, 0, "etcd") as cluster:
    members = cluster.role("catalog")
    require(len(members) == 3, "a member is not up")
    reaching_only(members).saves("field", 1)
    database = cluster.dir / members[-1]["dir"] / "etcd/member/snap/db"
    require(eventually(lambda: KEY in database.read_bytes(), 60), "the record is not in the database")
    answers = [listed_after_rot(members[-1:]) for _ in range(3)]
    for control in members[:1], members:
        require((listed := listed_after_rot(control)) == {"field": [1]}, f"a control gives {listed}")
wrong = [answer for answer in answers if (answer != {"field": [1]} if isinstance(answer, dict) else "sheaf recover" in answer)]
verdict(not wrong, f"two members are sound, and `sheaf ls` gives: {(wrong or answers)[0]}")

#!/usr/bin/python3
"""Promises 77 and 78. With default settings, nobody may read a checkpoint off the wire between a folder's nodes. They talk through a relay,
which looks for the checkpoint's bytes. The control is SHEAF_ENCRYPT=off, with which it must find some."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import OK, Folder, Job, MiB, deal, image, layout, require, verdict
from tap import Tap

SIZE = 16 * MiB


def samples_seen(**env):
    tap = Tap()
    with Job(Folder(SHEAF_DOMAINS="contiguous"), 2, 2, LD_PRELOAD=tap.shim, **tap.env, **env) as job:
        saved = job.save(layout(deal(SIZE, 4096, 2), SIZE), "f", 1)
    require(saved.status == OK, f"the save: {saved}")
    require(sum(map(len, tap.streams)) >= SIZE // 4, "the bytes went round the relay")
    content = image(SIZE, 1)
    return sum(tap.has_seen(content[at:at + 32]) for at in range(100, SIZE, MiB + 4096))


require(samples_seen(SHEAF_ENCRYPT="off"), "nothing could be read with SHEAF_ENCRYPT=off")
seen = samples_seen()
verdict(not seen, f"{seen} of 16 samples of the checkpoint could be read on the wire")

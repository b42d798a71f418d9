#!/usr/bin/python3
"""Row 254. A model deletes its restart file to make room for the next, on a disk that holds only one. The save must succeed."""
import tempfile
from pathlib import Path

from saving import judge, whole
from steps import SCRATCH, attempt, require_root, run

PART = 4 << 20


def story(new_model):
    require_root("mount a disk")
    disk = Path(tempfile.mkdtemp(dir=SCRATCH))
    run("mount", "-t", "tmpfs", "-o", f"size={10 * PART}", "small", disk)
    try:
        model = new_model(where=disk, SAVER_PART=PART)
        model.job("whole:1 delete whole:2")
        yield "a restart", model.restart(), whole(2)
    finally:
        attempt("umount", "-l", disk)


judge(story, ("segments", "ordinary"))

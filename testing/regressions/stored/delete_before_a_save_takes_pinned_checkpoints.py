#!/usr/bin/python3
"""Rows 241 and 254. A model empties its restart file by MPI_File_delete before each save. A pinned checkpoint must outlive that,
also if the newest is damaged, and if the disk has no room for the save. The model's own calls may fail then."""
import shutil
import tempfile
from pathlib import Path

from saving import PROGRAM, judge, whole
from steps import SCRATCH, Launch, attempt, require, require_root, run

PART = 2 << 20


def with_a_pin(model):
    model.job("whole:1")
    model.job("whole:2")
    require(model.store.sheaf("pin", model.name, 1).returncode == 0, "the pin has failed")
    return model


def pin_outlives_a_save(model):
    with Launch(model.store, [PROGRAM, model.path, "delete", "whole:3"], 2, "mpich", **model.env) as job:
        require(job.ends(), "the job did not end")
    out = SCRATCH / f"{model.name}.out"
    model.store.sheaf("export", model.name, out, "--checkpoint", 1)
    return out.exists() and set(out.read_bytes()) == {1}


def story(new_model):
    require_root("mount a disk")
    model = with_a_pin(new_model())
    yield "with no fault, the pin is kept", pin_outlives_a_save(model), True
    yield "a restart", model.restart(), whole(3)

    model = with_a_pin(new_model())
    (model.dir / f"{model.name}.sheaf" / "2" / "description").write_bytes(b"damaged")
    yield "with the newest damaged, the pin is kept", pin_outlives_a_save(model), True

    disk = Path(tempfile.mkdtemp(dir=SCRATCH))
    run("mount", "-t", "tmpfs", "-o", f"size={40 * PART}", "small", disk)
    try:
        model = with_a_pin(new_model(where=disk, SAVER_PART=PART))
        # Room for half a save.
        (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - 3 * PART))
        yield "without room, the pin is kept", pin_outlives_a_save(model), True
    finally:
        attempt("umount", "-l", disk)


judge(story, ("segments", "flat"))

#!/usr/bin/python3
"""Promise 90. A program ends without closing its HDF5 file, in a folder that has room for what it wrote, but not for a copy of that.
The bytes must stay in sight. In the control it closes the file. It needs root, to mount a disk."""
import atexit

from hdf5_endings import Folder, Run, attempt, hdf5_program, require, require_root, run, verdict

require_root("mount a disk")
program = hdf5_program("hdf5_last_steps.c")


def left_by(ending):
    folder = Folder()
    run("mount", "-t", "tmpfs", "-o", "size=64m", "small", folder.dir)
    atexit.register(attempt, "umount", "-l", folder.dir)
    jobs = Run(program, "sheaf:", folder, "f")
    jobs.job(int.from_bytes(b"oooo"), "create a b close finalize")
    used_kib = int(run("df", "-k", "--output=used", folder.dir).split()[-1])
    run("mount", "-o", f"remount,size={used_kib + 4000}k", folder.dir)
    said = jobs.job(int.from_bytes(b"nnnn"), f"create a b {ending}").err()
    return jobs.stored_bytes(), jobs.stored_bytes(".incomplete"), said


require(b"n" * 3200000 in left_by("close finalize")[0], "the control went wrong")
checkpoint, incomplete, said = left_by("finalize")
require(b"o" * 3200000 in checkpoint, "the previous checkpoint is gone")
verdict(b"n" * 3200000 in incomplete, f"f.incomplete has {len(incomplete)} bytes: {said[-300:]}")

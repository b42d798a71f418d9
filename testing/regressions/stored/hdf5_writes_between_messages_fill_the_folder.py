#!/usr/bin/python3
"""Four ranks each write four bytes to an HDF5 file and exchange a message, 500 times. That file of 10 kB must fit in a folder of
32 MiB. The control takes 10 steps. It needs root, to mount a disk."""
from steps import *

require_root("mount a disk")
program, folder = hdf5_program("hdf5_time_series.c"), Folder()
run("mount", "-t", "tmpfs", "-o", "size=32m", "small", folder.dir)
atexit.register(attempt, "umount", "-l", folder.dir)


def failure(steps):
    with Launch(folder, [program, f"sheaf:{steps}.h5", steps], 4) as job:
        require(job.ends(), "the job did not end")
        return job.process.returncode and (re.findall("sheaf: .*", job.err()) or ["the job failed"])[0]


require(not failure(10), "the control went wrong")
found = failure(500)
verdict(not found, found or "the file was committed")

#!/usr/bin/python3
"""Rows 127 and 153: `sheaf rm --after N` goes back to a checkpoint that is kept and whole.
The command reads all of that checkpoint first, which here takes half an hour by a date that runs a hundred times as fast. Meanwhile other
jobs start in the same folder, and save another file. Nobody else touches this one. With CONTROL=1 there are no other jobs."""
import atexit
import os
import subprocess
import time

from trap import HERE, RELEASE, Folder, MiB, eventually, kept, saves, shim, verdict, whole

folder = Folder(LD_PRELOAD=str(shim(HERE / "time_lapse.c")), LAPSE_FROM=str(int(time.time())))
saves(folder, whole(18 * MiB), "ocean", 1, 2)
small = whole(MiB)

slowly = {"LD_PRELOAD": f"{folder.env['LD_PRELOAD']} {shim(HERE / 'second_a_mebibyte.c')}"}
command = subprocess.Popen([RELEASE / "sheaf", "rm", "ocean", "--after", "1"], env=os.environ | folder.env | slowly,
                           stderr=subprocess.PIPE, text=True)
atexit.register(command.kill)
began, jobs = time.time(), 0
while not eventually(lambda: command.poll() is not None, 1):
    if time.time() > began + 200:
        verdict(False, "the command has not ended after ten times as long as its reading takes")
    if not os.environ.get("CONTROL"):
        jobs += 1
        saves(folder, small, "other", jobs)
verdict((command.returncode, kept(folder, "ocean")) == (0, [1]),
        f"after {time.time() - began:.0f} s the command gives {command.returncode}, and {kept(folder, 'ocean')} are kept. "
        f"{command.stderr.read().strip()}")

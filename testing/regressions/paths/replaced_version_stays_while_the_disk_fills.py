#!/usr/bin/python3
"""Promises 12 and 13. A job replaces a file of 4 MiB on a roomy disk, and the old version stays. Another program then fills the
disk while the job makes no call. The version must go while there is still room to spare, and not while most of that is left."""
import time

from in_place import old_versions
from rig import MiB, Mpi, eventually, folder, reaches, require, runs, small_disk, verdict

wrong = []
for is_in_place in [False, True]:
    where = small_disk("264m")
    gate = folder() / "gate"
    (where / "rst").write_bytes(b"o" * 4 * MiB)
    if is_in_place:
        (where / "latest").hardlink_to(where / "rst")
    job = Mpi("mpich", 2, where, f"open,0,world,w,rst write,0,a,0,{2 * MiB} close,0 pause,{gate}")
    reaches(gate)
    (where / "small").write_bytes(bytes(40 * MiB))
    time.sleep(1)
    if old_versions(where, "replaced") != [f"o{4 * MiB}"]:
        wrong.append(f"in place: {is_in_place}: the version has gone from a disk that has room")
    (where / "large").write_bytes(bytes(192 * MiB))
    if not eventually(lambda where=where: not (where / "sheaf-incomplete").exists(), 20):
        wrong.append(f"in place: {is_in_place}: the version stays on a disk that is filling")
    gate.touch()
    require(job.wait(100).is_clean and runs(where / "rst") == f"a{4 * MiB}", f"the job: {job}")
verdict(not wrong, "; ".join(wrong) or "the version went in good time")

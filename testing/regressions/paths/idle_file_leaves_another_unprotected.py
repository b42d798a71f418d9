#!/usr/bin/python3
"""Promise 12. A job has an input open with MPI_MODE_RDWR, and never touches it. It writes a second file, for which there is
room twice, and dies."""
from rig import *

wrong = []
for flavour in ["mpich", "ompio"]:
    where = small_disk("25m")
    (where / "input").write_bytes(b"i" * 5 * MiB)
    (where / "rst").write_bytes(b"o" * 8 * MiB)
    job = Mpi(flavour, 1, where, f"open,1,world,w,input open,0,world,w,rst put,0,x,0,{MiB} crash").wait()
    if runs(where / "rst") != f"o{8 * MiB}":
        wrong.append(f"{flavour}: with 12 MiB free, the file of 8 is {runs(where / 'rst')}, after {job.notices[:1]}")
verdict(not wrong, "; ".join(wrong) or "the previous file stayed whole")

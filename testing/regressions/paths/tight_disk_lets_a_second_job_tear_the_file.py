#!/usr/bin/python3
"""Promise 12: of two jobs the first to close wins, and a crash leaves the previous file whole. A disk has room for a file twice.
One job has written its draft, and is alive. A second opens the file, writes, and dies. The first then closes."""
from rig import *

wrong = []
for flavour in ["mpich", "ompio"]:
    where, gates = small_disk("21m"), folder()
    (where / "rst").write_bytes(b"o" * 8 * MiB)
    first = Mpi(flavour, 2, where, f"open,0,world,w,rst resize,0,0 write,0,a,0,{4 * MiB} 0/pause,{gates}/first close,0")
    reaches(gates / "first")
    second = Mpi(flavour, 1, where, f"open,0,world,w,rst put,0,x,0,{MiB} crash").wait()
    between = runs(where / "rst")
    (gates / "first").touch()
    first.wait()
    if not first.is_clean or (between, runs(where / "rst")) != (f"o{8 * MiB}", f"a{8 * MiB}"):
        wrong.append(f"{flavour}: the crash left {between}; the first job: {first}; the file is {runs(where / 'rst')}")
verdict(not wrong, "; ".join(wrong) or "the first job's save has the name")

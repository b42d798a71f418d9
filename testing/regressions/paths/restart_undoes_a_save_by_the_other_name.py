#!/usr/bin/python3
"""Promises 12 and 13. A job has a file open, and hangs. Another saves it by its second hard link, and its close succeeds.
The first is then killed. A third job opens the first name for writing, which is refused. The save must still be there."""
from rig import *

wrong = []
for flavour in ["mpich", "ompio"]:
    where, gates = folder(rst=b"o" * 16), folder()
    os.link(where / "rst", where / "latest")
    stuck = Mpi(flavour, 1, where, f"open,0,world,w,rst put,0,x,0,4 pause,{gates}/stuck crash")
    reaches(gates / "stuck")
    saver = Mpi(flavour, 2, where, "open,0,world,w,latest write,0,a,0,8 close,0").wait()
    require(saver.is_clean and runs(where / "latest") == "a16", f"{flavour}: the save: {saver}")
    (gates / "stuck").touch()
    stuck.wait()
    third = Mpi(flavour, 2, where, "open,0,world,w,rst close,0").wait()
    require(third.outcomes("open") == ["ERR_FILE_IN_USE"] * 2, f"{flavour}: {third}")
    if runs(where / "latest") != "a16":
        wrong.append(f"{flavour}: a16 was saved, and the name now has {runs(where / 'latest')}")
verdict(not wrong, "; ".join(wrong) or "the save stayed")

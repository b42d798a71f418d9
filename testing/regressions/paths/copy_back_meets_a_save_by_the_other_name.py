#!/usr/bin/python3
"""Of two jobs that write one file, the first to close wins. A job saves a file with two names, and is held in its copy back. Another job
uses the other name, and is at one of several points by then. It must be refused, and the first job's file must be whole."""
from concurrent.futures import ThreadPoolExecutor

from rig import *

# The steps of the rival's two ranks before the first job's close, and during it.
RIVALS = {
    "opens late": ("", "open,0,world,w,latest write,0,b,0,8 close,0"),
    "empties it": ("", "open,0,world,w,latest resize,0,0 write,0,b,0,8 close,0"),
    "one rank opens late": ("", "0/open,0,self,w,latest 0/put,0,b,0,16 0/close,0"),
    "one rank has it open": ("0/fopen,0,latest 0/open,0,self,w,latest", "0/put,0,b,0,16 0/close,0"),
    "writes together, beside a descriptor": ("1/fopen,0,latest open,0,world,w,latest", "write,0,b,0,8 close,0"),
}


def wrong(case):
    where, gates = folder(rst=b"o" * 16), folder()
    os.link(where / "rst", where / "latest")
    first = Mpi("mpich", 1, where, f"open,0,world,w,rst put,0,a,0,16 pause,{gates}/close close,0", preload=[shim(HERE / "trip.c")],
                TRIP=f"write 0 {gates}/copy *.copy")
    reaches(gates / "close")
    early, late = RIVALS[case]
    rival = Mpi("mpich", 2, where, f"{early} barrier pause,{gates}/rival {late}")
    reaches(gates / "rival")
    (gates / "close").touch()
    reaches(gates / "copy")
    (gates / "rival").touch()
    is_refused = not rival.wait(200).hung and any("ERR_FILE_IN_USE" in error for error in rival.errors) and "ok" not in rival.outcomes("close")
    (gates / "copy").touch()
    is_saved = first.wait(200).is_clean and runs(where / "rst") == "a16"
    # A rival that has put a copy in the file's place leaves that there when it fails.
    is_linked = early or runs(where / "latest") == "a16"
    return [] if is_refused and is_saved and is_linked else [f"{case}: the rival: {rival}. The first: {first}. {runs(where / 'rst')}, {runs(where / 'latest')}"]


program("mpich", "steps.c")
shim(HERE / "trip.c")
with ThreadPoolExecutor(2) as pool:
    found = sum(pool.map(wrong, RIVALS), [])
verdict(not found, "\n".join(found) or "each rival was refused")

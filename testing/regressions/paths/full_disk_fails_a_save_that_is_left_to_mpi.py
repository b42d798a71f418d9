#!/usr/bin/python3
"""A save that is left to MPI needs no more room once it has its copy. This one overwrites a file, and the disk fills after its
first write."""
from rig import HERE, Mpi, require, runs, shim, small_disk, verdict

SIZE = 10 << 20
WRITE, FILL = f"write,0,a,0,{SIZE // 2}", "barrier 0/sh,cat</dev/zero>fill||true barrier"
REST = f"put,0,a,{SIZE // 2},{SIZE // 2}"
NAMELESS = [shim(HERE.parent / "stored/without_a_name_service.c")]
CASES = {
    "before the second write": (f"open,0,self,w,rst put,0,b,0,8 {FILL} 0/{WRITE} 1/{REST} close,0", NAMELESS),
    "before the closes": (f"open,0,self,w,rst 0/{WRITE} 1/{REST} {FILL} close,0", NAMELESS),
}


def trouble(steps, preload, sheaf):
    where = small_disk("26m")
    (where / "rst").write_bytes(b"o" * SIZE)
    job = Mpi("ompio", 2, where, steps, sheaf, preload=preload).wait(200)
    restart = Mpi("ompio", 1, where, "open,0,world,r,rst close,0", sheaf).wait(200)
    require(len(job.outcomes("close")) == 2 and restart.outcomes("open"), f"{job}, and then {restart}")
    if job.is_clean and restart.is_clean and runs(where / "rst") == f"a{SIZE}":
        return None
    closes = job.outcomes("close")
    return f"the closes gave {closes}, the file is {runs(where / 'rst')}, and the restart's open gave {restart.outcomes('open')}"


require(not any(trouble(*case, False) for case in CASES.values()), "it fails without Sheaf too")
wrong = [f"the disk filled {when}: {found}" for when, case in CASES.items() if (found := trouble(*case, True))]
verdict(not wrong, "; ".join(wrong) or "the saves needed no room")

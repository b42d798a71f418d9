#!/usr/bin/python3
"""Promises 12 and 54: a job with a descriptor of its file has a failed close, and saves again. Before that open the user sets an attribute,
or moves the copy back. That must stand, and the save must succeed. If the job dies in that save, or writes nothing, the first copy must
stay."""
import os

from in_place import move_copy_back, old_versions
from rig import KIT, Mpi, folder, reaches, require, runs, shim, verdict

STEPS = "fopen,1,rst open,0,world,w,rst put,0,a,0,10 close,0 pause,{} open,0,world,w,rst {}"


def retry(between=lambda where: None, second="put,0,b,0,8 close,0"):
    where, own = folder(rst=b"o" * 16), folder(count=bytes(8))
    job = Mpi("mpich", 1, where, STEPS.format(own / "failed", second), preload=[shim(KIT / "fs_shim.c")],
              SHIM_PREFIX=where, SHIM_COUNT=own / "count", SHIM_MATCH="fsync */rst*", SHIM_AT=0)
    reaches(own / "failed")
    require(job.outcomes("close") == ["ERR_IO"], "the first close did not fail")
    between(where)
    (own / "failed").touch()
    return job.wait(100).outcomes("close")[1:], runs(where / "rst"), old_versions(where), os.listxattr(where / "rst")


CASES = {
    "nothing between": (retry(), (["ok"], "b8a2o6", [], [])),
    "an attribute": (retry(lambda where: os.setxattr(where / "rst", "user.mark", b"new")), (["ok"], "b8a2o6", [], ["user.mark"])),
    "the copy moved back": (retry(move_copy_back), (["ok"], "b8o8", [], [])),
    "a crash": (retry(second="put,0,b,0,8 crash"), ([], "b8a2o6", ["o16"], [])),
    "no write": (retry(second="close,0"), (["ok"], "a10o6", ["o16"], [])),
}
wrong = {case: found for case, (found, due) in CASES.items() if found != due}
verdict(not wrong, f"the second close, the file, its copies and its attributes: {wrong or 'as due'}")

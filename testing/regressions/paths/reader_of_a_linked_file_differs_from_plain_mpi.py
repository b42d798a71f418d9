#!/usr/bin/python3
"""Promise 12: the other names of a file that is written in place, and readers that had it open, fare as without Sheaf. A job reads half
of a file with two names, which it has saved itself or has not. Another job then writes it by either name, and closes it or does not."""
import itertools

from in_place import both_names, linked
from rig import Mpi, folder, reaches, require, verdict

READERS = ["open,1,world,r,rst", "open,0,world,w,rst open,1,world,r,rst put,0,a,0,16 close,0"]
RIVALS = ["open,0,world,w,rst write,0,n,0,8 close,0", "open,0,world,w,latest write,0,n,0,8 close,0", "0/open,0,self,w,rst 0/put,0,n,0,12"]


def outcome(first: str, rival: str, sheaf: bool) -> tuple:
    where, gates = linked(), folder()
    reader = Mpi("mpich", 1, where, f"{first} get,1,0,8 pause,{gates}/r get,1,8,8 close,1", sheaf)
    reaches(gates / "r")
    writer = Mpi("mpich", 2, where, f"{rival} barrier pause,{gates}/w", sheaf)
    reaches(gates / "w")
    (gates / "r").touch()
    reader.wait(200)
    writer.kill()
    return reader.errors + writer.errors, reader.outcomes("get"), both_names(where)


both = {case: (outcome(*case, True), outcome(*case, False)) for case in itertools.product(READERS, RIVALS)}
require(not any(plain[0] for _, plain in both.values()), "MPI alone went wrong")
wrong = [f"{case}: {found}, and not {plain}" for case, (found, plain) in both.items() if found != plain]
verdict(not wrong, "\n".join(wrong) or "all was as without the layer")

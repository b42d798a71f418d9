#!/usr/bin/python3
"""CONTRACT: under SHEAF_FROM a file's first save "inherits from the checkpoint that this job last read there". A job reads checkpoint 2,
and then checkpoint 1: because the other run has gone back to it, or through a handle that it had opened earlier. It then changes 8 bytes.
In the control it reads only checkpoint 1."""
from steps import *

READ = ["open r world read sheaf:f", "read_all r 0 2000 => last", "close r"]
CHANGE = ["open a world old sheaf:f", "0: write a 0 8 n", "close a"]


def save(other, letter):
    take(other, ["open a world new sheaf:f", f"write_all a 0+ 1000 {letter}", "close a"])


def case(letters, before, meanwhile, after, mpi):
    other = Folder(SHEAF_KEEP="3")
    for letter in letters:
        save(other, letter)
    own = Folder(SHEAF_FROM=str(other.dir))
    with Steps(own, [*before, "pause first", *after, *CHANGE], mpi=mpi) as job:
        job.reach("first")
        meanwhile(other)
        job.go("first"), job.finish()
    require(job.of("last", "found") == ["a*2000"] * 2, "the last read was not of checkpoint 1")
    return job.err().splitlines()[0] if job.failures() else exported(own, "f")


def go_back(other):
    require(other.sheaf("rm", "f", "--after", 1).returncode == 0, "the other run did not go back")


require(case("ab", [], go_back, READ, "openmpi") == "n*8 a*1992", "the control went wrong")
found = [case("ab", READ, go_back, READ, "openmpi"),
         case("a", ["open e world read sheaf:f"], lambda other: save(other, "b"), [*READ, "read_all e 0 2000 => last", "close e"], "mpich")]
verdict(found == ["n*8 a*1992"] * 2, f"the job last read a*2000, and its first save gave {found}")

#!/usr/bin/python3
"""Promise 48. A job saves a file with two names, and still has a handle that only reads. Its two ranks read a half, and rank 1 then makes a slow read.
Another job saves the file by the same name meanwhile. All must be of one version. In the control rank 1 waits before the call."""
from rig import *


def read_beside_a_rival(is_in_call):
    where, gate = folder(rst=b"o" * 16), folder() / "gate"
    os.link(where / "rst", where / "latest")
    wait = "" if is_in_call else f"1/pause,{gate}"
    reader = Mpi("mpich", 2, where, f"open,0,world,w,rst open,1,world,r,rst write,0,a,0,8 close,0 getall,1,0,8 barrier {wait} 1/get,1,8,7 close,1",
                 preload=[shim(HERE / "slow_read.c")], GATE=gate)
    reaches(gate)
    require(Mpi("mpich", 1, where, "open,0,world,w,rst put,0,n,0,16 close,0").wait(200).is_clean, "the rival failed")
    gate.touch()
    return reader.wait(200).outcomes("getall")[1:] + reader.outcomes("get")


require(read_beside_a_rival(False) == ["=a8", "=a7"], "the control went wrong")
found = read_beside_a_rival(True)
verdict(found == ["=a8", "=a7"], f"rank 1 got {found}")

#!/usr/bin/python3
"""Promise 12: until a close the previous file stays whole, and no reader sees a mix. A job dies in its close, just after the rename, so its draft's
name is still a link to the file. Then a reader opens the file, and another job writes half of it and does not close. The reader must get the
file that it opened. In the control no job has died."""
from rig import *


def read_beside_a_writer(has_crashed):
    where, flags, counter = folder(rst=b"o" * 16), folder(), folder(count=bytes(8))
    first = Mpi("mpich", 1, where, "open,0,world,wc,rst put,0,d,0,16 close,0", preload=[shim(KIT / "fs_shim.c")], SHIM_PREFIX=where,
                SHIM_COUNT=counter / "count", SHIM_MATCH="fsync ", SHIM_AT=0 if has_crashed else -1, SHIM_ERRNO=-1).wait()
    require(first.is_clean != has_crashed and runs(where / "rst") == "d16", "the job did not die after its rename")
    links = (where / "rst").stat().st_nlink
    reader = Mpi("mpich", 1, where, f"open,0,world,r,rst pause,{flags}/r get,0,0,16 close,0")
    reaches(flags / "r")
    writer = Mpi("mpich", 1, where, f"open,0,world,wc,rst put,0,n,0,8 pause,{flags}/w crash")
    reaches(flags / "w")
    (flags / "r").touch()
    read = reader.wait().outcomes("get")
    writer.kill()
    return read, runs(where / "rst"), links


control = read_beside_a_writer(False)
require(control[0] == ["=d16"], f"the control gave {control}")
read, file, links = read_beside_a_writer(True)
verdict(read == ["=d16"], f"the reader got {read}, while the file is {file}. After the crash it had {links} links")

#!/usr/bin/python3
"""Promise 12: until a close the previous file stays whole, and no reader sees a mix. A job dies in its close, just before the rename. Then a
reader opens the file, and another job writes half of it and does not close. The reader must get the previous file. In the control no job has died."""
from rig import *


def read_beside_a_writer(has_crashed):
    where, flags, counter = folder(rst=b"o" * 16), folder(), folder(count=bytes(8))
    if has_crashed:
        def save(where, at):
            (counter / "count").write_bytes(bytes(8))
            return Mpi("mpich", 1, where, "open,0,world,wc,rst put,0,d,0,16 close,0", preload=[shim(KIT / "fs_shim.c")], SHIM_PREFIX=where,
                       SHIM_COUNT=counter / "count", SHIM_LOG=counter / "log", SHIM_VERBS=",rename,", SHIM_AT=at, SHIM_ERRNO=-1).wait()

        save(folder(rst=b"o" * 16), -1)
        calls = (counter / "log").read_text().splitlines()
        require(not save(where, calls.index("rename /rst")).outcomes("close") and runs(where / "rst") == "o16", "the job did not die before its rename")
    links = (where / "rst").stat().st_nlink
    reader = Mpi("mpich", 1, where, f"open,0,world,r,rst pause,{flags}/r get,0,0,16 close,0")
    require(eventually((flags / "r.ready").exists, 30), "the reader did not open the file")
    writer = Mpi("mpich", 1, where, f"open,0,world,wc,rst put,0,n,0,8 pause,{flags}/w crash")
    require(eventually((flags / "w.ready").exists, 30), "the writer did not write")
    (flags / "r").touch()
    read = reader.wait().outcomes("get")
    writer.kill()
    return read, runs(where / "rst"), links


control = read_beside_a_writer(False)
require(control[0] == ["=o16"], f"the control gave {control}")
read, file, links = read_beside_a_writer(True)
verdict(read == ["=o16"], f"the reader got {read}, while the file is {file}. After the crash it had {links} links")

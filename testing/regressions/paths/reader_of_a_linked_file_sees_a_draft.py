#!/usr/bin/python3
"""Promise 12: until a close the previous file stays whole, and no reader sees a mix. A reader opens a file that has a second hard link. Another
job then writes half of it, and does not close. The reader must get the previous file. In the control the file has one link."""
from rig import *


def read_beside_a_writer(is_linked):
    where, flags = folder(rst=b"o" * 16), folder()
    if is_linked:
        os.link(where / "rst", where / "other")
    reader = Mpi("mpich", 1, where, f"open,0,world,r,rst pause,{flags}/r get,0,0,16 close,0")
    require(eventually((flags / "r.ready").exists, 30), "the reader did not open the file")
    writer = Mpi("mpich", 1, where, f"open,0,world,wc,rst put,0,n,0,8 pause,{flags}/w crash")
    require(eventually((flags / "w.ready").exists, 30), "the writer did not write")
    (flags / "r").touch()
    read = reader.wait().outcomes("get")
    writer.kill()
    return read


require(read_beside_a_writer(False) == ["=o16"], "the control went wrong")
read = read_beside_a_writer(True)
verdict(read == ["=o16"], f"the reader got {read}")

#!/usr/bin/python3
"""No reader sees a mix of two versions. A reader reads half of a file that has a second hard link. Another job saves the file, and the
reader reads the rest."""
from rig import *

where, flags = folder(rst=b"o" * 16), folder()
os.link(where / "rst", where / "latest")
reader = Mpi("mpich", 1, where, f"open,0,world,r,rst get,0,0,8 pause,{flags}/r get,0,8,8 close,0")
reaches(flags / "r")
writer = Mpi("mpich", 1, where, "open,0,world,w,rst put,0,n,0,16 close,0").wait()
require(writer.is_clean, f"the writer: {writer}")
(flags / "r").touch()
read = reader.wait().outcomes("get")
verdict(read == ["=o8"] * 2, f"the reader got {read}")

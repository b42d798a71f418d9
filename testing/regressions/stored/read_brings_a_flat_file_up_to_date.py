#!/usr/bin/python3
"""Flat: "the newest checkpoint of FILE is also the ordinary file DIR/FILE". A job died between its commit and the replacement, and
.sheaf has been deleted since. A restart through MPI-IO reads the newest checkpoint, and DIR/FILE must then be that one."""
from steps import *

folder = Folder(SHEAF_FORMAT="flat")
for letter in "ab":
    take(folder, ["open a world new sheaf:f", f"write_all a 0+ 100 {letter}", "close a"])
require((folder.dir / "f").read_bytes() == b"b" * 200, "the runs failed")
[older] = (folder.dir / "f.sheaf/1").glob("*-0-0")
(folder.dir / "f").unlink()
os.link(older, folder.dir / "f")
shutil.rmtree(folder.dir / ".sheaf")
job = take(folder, ["open a world read sheaf:f", "read a 0 200 => read", "close a"])
require(job.of("read", "found") == ["b*200"] * 2, "the restart failed")
shown = (folder.dir / "f").read_bytes()[:1]
verdict(shown == b"b", f"the restart has read b, and DIR/f has {shown.decode()}")

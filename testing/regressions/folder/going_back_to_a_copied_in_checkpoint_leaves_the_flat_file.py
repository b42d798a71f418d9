#!/usr/bin/python3
"""Promises 34, 44 and 74. Checkpoint 10 of another run, which is in segments, is copied into the folder of a flat file. The job saves 11, and the user goes
back to 10. DIR/FILE must not go on showing 11, which was never committed, and the next save must replace it. In the control the other run is flat."""
from trap import *

SIZE = 2 * MiB
load = whole(SIZE)


def shown(folder):
    path = folder.dir / "f"
    return next((number for number in (1, 10, 11, 12) if path.exists() and path.read_bytes() == image(SIZE, number)), None)


def go_back(format):
    own, other = Folder(SHEAF_FORMAT="flat"), Folder(SHEAF_FORMAT=format)
    saves(own, load, "f", 1), saves(other, load, "f", 10)
    run("cp", "-r", other.dir / "f.sheaf/10", own.dir / "f.sheaf")
    saves(own, load, "f", 11)
    require(shown(own) == 11, "the file has not stayed flat")
    has_gone_back = own.sheaf("rm", "f", "--after", 10).returncode == 0
    before = shown(own)
    saved = save(own, load, "f", 12)
    return (not has_gone_back or before != 11) and saved.status == OK and shown(own) == 12, \
        f"after going back DIR/f is checkpoint {before}; save 12 gives {name(saved.status)}, and DIR/f is then {shown(own)}"


require(go_back("flat")[0], "the control failed")
verdict(*go_back("segments"))

#!/usr/bin/python3
"""Another user has no say in a job. On Lustre the processes of a machine take turns to write a flat image, by holding a name.
He takes that name as soon as the image exists. The save must still succeed."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *

sys.path.insert(0, str(HERE.parent / "folder"))
from trap import Trap, name, whole

SQUAT = """
import socket, sys
held = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
held.bind("\\0" + sys.argv[1])
print(flush=True)
sys.stdin.read()
"""
stranger, folder, load = as_user(STRANGER), Folder(SHEAF_FORMAT="flat"), whole(SIZE)
trap = Trap(folder).on("*sync */unsealed.*", "hold")
# That shim also makes the folder seem to be on Lustre. It loses no write, since its log exists.
may_not_fire("untold_loss.c")
lustre = {"LD_PRELOAD": f"{trap.env['LD_PRELOAD']}:{shim(HERE.parent / 'folder/untold_loss.c')}", "UNTOLD_LOSS_LOG": str(SCRATCH)}
with Job(folder, 2, **trap.env | lustre) as job:
    job.call("load", load)
    job.call("fill", 1)
    job.start("write", "sea", 1)
    trap.wait()
    [found] = [path.stat() for path in found_in(folder.dir, "**/unsealed.*")]
    turn = f"sheaf-writes-{found.st_dev:x}-{found.st_ino:x}"
    squatter = subprocess.Popen([*stranger, sys.executable, "-c", SQUAT, turn], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    require(squatter.stdout.readline(), "the stranger cannot bind the name")
    trap.go()
    try:
        saved = job.finish()
    except Hung as hung:
        verdict(False, hung)
    require(saved.seconds > 5, "no writer has waited for the stranger's name")
verdict(saved.status == OK and (folder.dir / "sea").read_bytes() == image(SIZE, 1), f"the save gave {name(saved.status)}")

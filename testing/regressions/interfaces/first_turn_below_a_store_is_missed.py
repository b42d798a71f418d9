#!/usr/bin/python3
"""Promises 10 and 12: of two saves over one base only one succeeds. A file has no checkpoint yet. Its owner, with umask 077, saves it through
the inner store, and is slow just before he makes FILE.sheaf. A colleague with umask 002 saves it through the outer. In the control the owner has 002 too."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *
from common import *

COLLEAGUE, TEAM = 47003, 47100
os.umask(0o022)
FIRST, SECOND = layout([[(0, 100)]], MiB), layout([[(5000, 100)]], MiB)


def member(uid, umask):
    return lambda rank: ["setpriv", f"--reuid={uid}", f"--regid={uid}", f"--groups={TEAM}", "sh", "-c", f'umask {umask}; exec "$@"', "sh"]


def outcomes(umask):
    outer = Folder(directory(uuid.uuid4().hex[:6], OWNER, 0o755))
    inner = Folder(outer.dir / "run")
    for path in (outer.dir, inner.dir):
        os.chown(path, OWNER, TEAM), path.chmod(0o2775)
    trap = Trap(inner).on("mkdir f.sheaf", "hold")
    run("chmod", "-R", "a+rwX", trap.dir)
    with Job(inner, 1, 1, wrap=member(OWNER, umask), **trap.env) as slow, Job(outer, 1, 1, wrap=member(COLLEAGUE, "002")) as other:
        slow.call("load", SECOND), slow.call("fill", 2), slow.start("write", "f", 2)
        trap.wait()
        first = other.save(FIRST, "run/f", 1)
        trap.go()
        second = slow.finish()
        return first.status, second.status, slow.read(FIRST, "f", 0, 1).wrong


require(outcomes("002")[:2] != (OK, OK), "the control failed")
first, second, lost = outcomes("077")
verdict((first, second) != (OK, OK), f"the saves gave {name(first)} and {name(second)}, and the newest lacks {lost} bytes of the first")

#!/usr/bin/python3
"""Promise 64: a load with a wrong shape is INVALID on all, and touches no memory. On that, or on NOT_COMMITTED, a model goes on with its initial fields.
A load of the newest has filled rank 0's half. Then another job saves another shape, or the file is removed. Fortran makes the same call as C."""
from trap import *

sys.path.insert(0, str(HERE.parent / "interfaces"))
from common import python_with_sheaf

LENGTH = 32 * MiB
C = [client(HERE / "one_array.c")]
PYTHON = [*python_with_sheaf(), "-c", """
import sys, numpy, sheaf
length = int(sys.argv[-1])
with sheaf.Job.join() as job:
    cells, status = numpy.zeros(length // 2, numpy.uint8), 0
    try: job.load_into("f", {"cells": sheaf.Block(cells, shape=(length,), start=(job.rank * length // 2,))})
    except sheaf.Error as error: status = error.status
    print(status, numpy.count_nonzero(cells))
"""]


def start(folder, program, *words, **env):
    env = os.environ | folder.env | {"SHEAF_JOB": uuid.uuid4().hex, "SHEAF_SIZE": "2"} | env
    own = lambda rank: {"SHEAF_RANK": str(rank), "SHEAF_NODE": f"n{rank}"}
    return [subprocess.Popen([*program, *map(str, words)], stdout=subprocess.PIPE, env=env | own(rank)) for rank in range(2)]


def finish(ranks):
    answers = [list(map(int, rank.communicate(timeout=200)[0].split())) for rank in ranks]
    return {status for status, _ in answers}, sum(changed for _, changed in answers)


def another_shape(folder):
    require(finish(start(folder, C, "save", 2, 4096))[0] == {OK}, "the second save failed")


def a_removal(folder):
    require(folder.sheaf("rm", "f").returncode == 0, "the removal failed")


def load(program, event, is_overtaken):
    folder = Folder(SHEAF_KEEP="1")
    require(finish(start(folder, C, "save", 1, LENGTH))[0] == {OK}, "the first save failed")
    if not is_overtaken:
        event(folder)
        return finish(start(folder, program, "load", LENGTH))
    trap = Trap(folder)
    for path in (folder.dir / "f.sheaf/1").iterdir():
        if b"\2" * 4096 in path.read_bytes():
            trap.on(f"open f.sheaf/1/{path.name}", "hold", span=ALWAYS)
    ranks = start(folder, program, "load", LENGTH, **trap.env)
    trap.wait(100)
    # Rank 0's half arrives meanwhile.
    time.sleep(2)
    event(folder)
    require(eventually(lambda: 1 not in kept(folder, "f"), 60), "the first checkpoint is still there")
    trap.go()
    return finish(ranks)


wrong = []
for language, program in [("C", C), ("Python", PYTHON)]:
    for event, untouched in [(another_shape, INVALID), (a_removal, NOT_COMMITTED)]:
        require(load(program, event, False) == ({untouched}, 0), f"the control failed in {language}")
        statuses, changed = load(program, event, True)
        if statuses != {EXPIRED} and (statuses, changed) != ({untouched}, 0):
            wrong.append(f"{language}, after {event.__name__}: {[*map(name, statuses)]} with {changed} bytes changed")
verdict(not wrong, "; ".join(wrong) or "each overtaken load says that its checkpoint has expired")

#!/usr/bin/python3
"""Promises 13, 43 and 64: the folder of SHEAF_FROM is moved or removed after the join. A first save whose parent has gone must get EXPIRED.
And a load must not say INVALID once it has filled some memory, since a model then goes on with what it takes for its initial fields."""
from trap import *

LENGTH = 32 * MiB
PROGRAM = client(HERE / "one_array.c")


def start(folder, *words, **env):
    env = os.environ | folder.env | {"SHEAF_JOB": uuid.uuid4().hex, "SHEAF_SIZE": "2"} | env
    own = lambda rank: {"SHEAF_RANK": str(rank), "SHEAF_NODE": f"n{rank}"}
    return [subprocess.Popen([PROGRAM, *map(str, words)], stdout=subprocess.PIPE, env=env | own(rank)) for rank in range(2)]


def finish(ranks):
    answers = [list(map(int, rank.communicate(timeout=200)[0].split())) for rank in ranks]
    return {status for status, _ in answers}, sum(changed for _, changed in answers)


def load(goes):
    other = Folder()
    require(finish(start(other, "save", 1, LENGTH))[0] == {OK}, "the first save failed")
    trap = Trap(other)
    for path in (other.dir / "f.sheaf/1").iterdir():
        if b"\2" * 4096 in path.read_bytes():
            trap.on(f"open f.sheaf/1/{path.name}", "hold", span=ALWAYS)
    ranks = start(Folder(SHEAF_FROM=str(other.dir)), "load", LENGTH, **trap.env)
    trap.wait(100)
    # Rank 0's half arrives meanwhile.
    time.sleep(2)
    if goes:
        shutil.rmtree(other.dir)
    trap.go()
    return finish(ranks)


def first_save(removed):
    other = Folder()
    saves(other, whole(MiB), "f", 5)
    with Job(Folder(SHEAF_FROM=str(other.dir)), 2) as job:
        require(job.read(whole(MiB), "f").status == OK, "the restart failed")
        shutil.rmtree(other.dir / removed)
        return job.save(layout([[(0, 100)], []], MiB), "f", 6).status


require(load(False) == ({OK}, LENGTH) and first_save("f.sheaf") == EXPIRED, "the control failed")
(statuses, changed), saved = load(True), first_save(".")
verdict(saved == EXPIRED and not (changed and statuses & {INVALID, NOT_COMMITTED}),
        f"the load gave {[*map(name, statuses)]} with {changed} bytes changed, and the save {name(saved)}")

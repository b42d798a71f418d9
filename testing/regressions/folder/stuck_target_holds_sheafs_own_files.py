#!/usr/bin/python3
"""In `segments`, a save does not need every storage target to answer. That holds for a target with descriptions, manifests, records
and old checkpoints too. Saves must go on, old checkpoints must expire,
stuck files must not take ever more threads, and the job must exit."""
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import OK, SCRATCH, Folder, Hung, Job, MiB, Model, arm, deal, found_in, layout, read_or_empty, require, shim, verdict

SOURCE = Path(__file__).with_name("stuck_files.c")
SIZE = 256 * MiB
LAST = 12
lists = deal(SIZE, MiB, 2)
few = [[(0, 100)], []]
whole, partial = layout(lists, SIZE), layout(few, SIZE)


def sleepers(job):
    return sum("pause" in read_or_empty(place) for place in found_in(f"/proc/{job.ranks[0].pid}/task", "*/wchan"))


def trouble_with(which, is_new_job):
    home = SCRATCH / f"{which}-{is_new_job}"
    home.mkdir()
    folder = Folder(home / "store")
    env = {"LD_PRELOAD": str(shim(SOURCE)), "STUCK": str(home / "flag"), "STUCK_ON": which}
    load = partial if which == "old-syncs" else whole

    def stop_target():
        # A file's time of birth is coarse.
        time.sleep(0.1)
        (home / "flag").touch()
        time.sleep(0.1)

    if is_new_job:
        with Job(folder, 2, 2) as job:
            require(all(job.save(whole, "f", number).status == OK for number in (1, 2)), "no healthy saves")
            job.leave()
        stop_target()
    with Job(folder, 2, 2, patience=120, **env) as job:
        if not is_new_job:
            require(all(job.save(whole, "f", number).status == OK for number in (1, 2)), "no healthy saves")
            stop_target()
        threads = []
        for number in range(3, LAST + 1):
            if (status := job.save(load, "f", number).status) != OK:
                return f"save {number} gives status {status}"
            threads.append(sleepers(job))
        expected = Model().after(lists, SIZE, 2).after(few, SIZE, LAST) if load == partial else -1
        read = job.read(whole, "f", expected=expected)
        job.leave()
        exits = [rank.poll() for rank in job.ranks]
    kept = sorted(int(path.name) for path in (folder.dir / "f.sheaf").glob("[0-9]*"))
    # Checkpoints 1 and 2 may stay, since nothing of them can be read.
    if (read.status, read.number, read.wrong, exits) != (OK, LAST, 0, [0, 0]) or set(kept) - {1, 2} != {LAST - 1, LAST}:
        return f"{read}, exit statuses {exits}, checkpoints {kept}"
    if which != "new" and threads[-1] > threads[2]:
        return f"ever more threads are stuck: {threads}"
    return None


def run_case(case):
    try:
        why = trouble_with(*case)
    except Hung:
        why = "a call hangs"
    return why and f"{case}: {why}"


cases = [("old", False), ("old", True), ("new", True), ("old-syncs", True)]
for which, _ in cases:
    arm(SOURCE, which)
with ThreadPoolExecutor(len(cases)) as pool:
    troubles = [why for why in pool.map(run_case, cases) if why]
verdict(not troubles, "; ".join(troubles) or "saves got round old and new files on a stuck target, and the jobs exited")

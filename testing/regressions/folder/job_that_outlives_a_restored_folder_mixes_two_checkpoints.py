#!/usr/bin/python3
"""Row 10: a byte that no rank declared has its value of the previous committed checkpoint. A backup of a folder is made at checkpoint 5,
the job saves 15, and the backup is restored under it. Its partial save of 16 must take the other bytes from 15, or be refused.
The control restores a backup that has 15."""

from trap import CONFLICT, OK, SCRATCH, Folder, Job, MiB, image, layout, new_name, require, run, saves, verdict

SIZE, HALF = 2 * MiB, MiB
WHOLE, PART = layout([[(0, HALF)], [(HALF, HALF)]], SIZE), layout([[(0, HALF)], []], SIZE)


def inherited(*backed_up):
    """The checkpoint from which the undeclared half of 16 comes, or "CONFLICT"."""
    folder, backup, out = Folder(), SCRATCH / new_name(), SCRATCH / new_name()
    saves(folder, WHOLE, "sea", *backed_up)
    run("cp", "-a", folder.dir, backup)
    with Job(folder, 2) as job:
        last = job.read(WHOLE, "sea") if 15 in backed_up else job.save(WHOLE, "sea", 15)
        require(last.status == OK, f"checkpoint 15 gives {last}")
        (folder.dir / "sea.sheaf").rename(SCRATCH / new_name())
        (backup / "sea.sheaf").rename(folder.dir / "sea.sheaf")
        saved = job.save(PART, "sea", 16)
        job.leave()
    if saved.status == CONFLICT:
        return "CONFLICT"
    require(saved.status == OK and folder.sheaf("export", "sea", out).returncode == 0, f"16 cannot be exported: {saved}")
    return next((seed for seed in (5, 15) if out.read_bytes() == image(SIZE, 16)[:HALF] + image(SIZE, seed)[HALF:]), None)


require((control := inherited(5, 15)) == 15, f"the control went wrong: {control}")
found = inherited(5)
verdict(found in (15, "CONFLICT"), f"after the restore, the undeclared bytes of 16 come from {found}")

#!/usr/bin/python3
"""Row 243. A model resumes and saves only its first MiB, and inherits the rest. The newest checkpoint has lost a file of that rest.
82c256a9 resumes from the older, whole one, and carries on. Now each restart resumes from the damaged one, and each save is CORRUPT.
With CONTROL=1 nothing is lost."""
import os

from trap import HERE, NAMES, SCRATCH, Folder, Job, MiB, client, layout, require, run, verdict

source = SCRATCH / "resumer_of_a_part.c"
source.write_text((HERE / "resumer.c").read_text().replace("? 1 : SIZE,", "? 1 : 32 * SIZE,"))
program, folder = client(source), Folder()
with Job(folder, 2, 2) as job:
    halves = layout([[(0, 16 * MiB)], [(16 * MiB, 16 * MiB)]], 32 * MiB)
    require(not any(job.save(halves, "f", number).status for number in (10, 20)), "a save fails")
if not os.environ.get("CONTROL"):
    max(path for path in (folder.dir / "f.sheaf/20").iterdir() if path.stat().st_size > MiB).unlink()
found = []
for number in 30, 31, 32:
    resumed, saved = (line.split() for line in run(program, "f", "resume", f"whole:{number}", **folder.env).splitlines())
    found.append((int(resumed[1]), NAMES[int(saved[0])]))
verdict(found[-1][1] == "OK", f"three restarts resume from, and save with, {found}")

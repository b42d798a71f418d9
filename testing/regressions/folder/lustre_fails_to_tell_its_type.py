#!/usr/bin/python3
"""Promise 1, on Lustre: `fstatfs` fails while the metadata server restarts, and a write is then lost in silence.
A save or an export that succeeds must have every byte."""
from trap import HERE, OK, SCRATCH, Folder, Job, MiB, image, require, restart, saves, shim, verdict, whole

SIZE = 16 * MiB
load, away, wrong = whole(SIZE), SCRATCH / "away", []
lustre = {"LD_PRELOAD": f"{shim(HERE / 'lustre.c')} {shim(HERE / 'untold_loss.c')}", "LUSTRE_AWAY": str(away)}
for format in ["flat", "segments"]:
    folder, log = Folder(SHEAF_FORMAT=format), SCRATCH / f"lost-{format}"
    with Job(folder, 2, **lustre, UNTOLD_LOSS_LOG=str(log)) as job:
        require(job.save(whole(1000), "small", 1).status == OK, "a save without a fault failed")
        away.touch()
        saved = job.save(load, "f", 1)
    away.unlink()
    require(log.exists(), "no write was lost")
    if saved.status == OK and restart(folder, load, "f").status != OK:
        wrong.append(format)

folder = Folder()
saves(folder, load, "f", 1)
for case in ["export", "export without a type"]:
    out, log = SCRATCH / case, SCRATCH / f"lost-{case}"
    exported = folder.sheaf("export", "f", out, **lustre, UNTOLD_LOSS_LOG=str(log))
    require(log.exists() or away.exists(), "no write was lost")
    if (exported.returncode == 0 or out.exists()) and out.read_bytes() != image(SIZE, 1):
        wrong.append(case)
    away.touch()
verdict(not wrong, f"what succeeded with wrong bytes: {wrong}")

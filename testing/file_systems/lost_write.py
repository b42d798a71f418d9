#!/usr/bin/python3
"""A storage server loses what it has yet to commit just before a writer's sync, while `fstatfs` is made to fail.
A save or an export that succeeds must have every byte."""
import argparse
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from site_kit import kit

SIZE = 16 * kit.MiB
# For each case, the syncs of its data, and how many of those come before any byte is written.
SYNCS = {"segments": ("fsync *save-*/*-*-*", 0), "flat": ("fsync */unsealed.*", 1), "export": ("fsync *.sheaf-export-*", 0)}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("dir", type=Path, help="a new or empty directory on the file system")
parser.add_argument("case", choices=SYNCS)
parser.add_argument("--freeze", metavar="COMMAND", required=True, help="a shell command after which the storage servers commit nothing")
parser.add_argument("--restart", metavar="COMMAND", required=True, help="one that restarts them, and evicts this client")
options = parser.parse_args()

load = kit.whole(SIZE)
folder = kit.Folder(options.dir.resolve(), SHEAF_FORMAT="flat" if options.case == "flat" else "segments")
kit.saves(folder, load, "f", 1)
away = kit.SCRATCH / "away"
trap = kit.Trap(folder)
env = trap.env | {"LD_PRELOAD": f"{kit.shim(kit.HERE / 'lustre.c')} {trap.env['LD_PRELOAD']}", "LUSTRE_AWAY": str(away)}


def freeze() -> None:
    glob, first = SYNCS[options.case]
    trap.on(glob, "hold", first=first, span=kit.ALWAYS)
    subprocess.run(options.freeze, shell=True, check=True)


def lose_writes() -> None:
    try:
        trap.wait(120)
    finally:
        subprocess.run(options.restart, shell=True, check=True)
    trap.go()


if options.case == "export":
    freeze()
    export = ThreadPoolExecutor().submit(folder.sheaf, "export", "f", folder.dir / "out", **env)
    lose_writes()
    ended = export.result()
    is_right = ended.returncode != 0 or (folder.dir / "out").read_bytes() == kit.image(SIZE, 1)
    kit.verdict(is_right, f"the export exited with {ended.returncode}. {ended.stderr.strip()}")

with kit.Job(folder, 2, patience=300, **env) as job:
    kit.require(job.save(kit.whole(1000), "small", 1).status == kit.OK, "a save without a fault failed")
    job.call("load", load)
    job.call("fill", 2)
    freeze()
    away.touch()
    job.start("write", "f", 2)
    lose_writes()
    saved = job.finish()
read = kit.restart(folder, load, "f")
is_right = (read.status, read.number, read.wrong) == (kit.OK, 2 if saved.status == kit.OK else 1, 0)
kit.verdict(is_right, f"the save gave {kit.name(saved.status)}, and a restart {kit.name(read.status)}")

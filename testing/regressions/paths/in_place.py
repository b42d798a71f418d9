"""Files that are written in place, for the scripts of this folder."""
import os
from pathlib import Path

from rig import Mpi, folder, require, run, runs, verdict


def linked(content: bytes = b"o" * 16) -> Path:
    """A new folder with one file, whose names are rst and latest."""
    where = folder(rst=content)
    os.link(where / "rst", where / "latest")
    return where


def both_names(where: Path) -> list[str]:
    return [runs(where / name) for name in ["rst", "latest"]]


def old_versions(where: Path, suffix: str = "previous") -> list[str]:
    return [runs(path) for path in sorted(where.glob(f"sheaf-incomplete/*.{suffix}"))]


def move_copy_back(where: Path) -> None:
    """Does what a restart is told to. It is a bug if an open of rst succeeds, or does not say what to do."""
    for mode in ["r", "wc"]:
        job = Mpi("mpich", 1, where, f"open,0,world,{mode},rst").wait(200)
        require(job.outcomes("open"), f"the restart: {job}")
        commands = [line.partition("run: ")[2] for line in job.notices if "run: " in line]
        if job.outcomes("open") != ["ERR_FILE_IN_USE"] or len(commands) != 1:
            verdict(False, f"the file is {runs(where / 'rst')}, and the restart's open gave {job.outcomes('open')} and said {job.notices}")
    run("sh", "-c", commands[0])

"""Each way in which Sheaf reports that a name has changed. Each begins at version 1 of `f`, and ends at version 2."""
from collections.abc import Callable
from typing import NamedTuple

from trap import KIT, MPIEXEC, OK, RELEASE, Folder, Job, MiB, compiled, image, layer, require, restart, run, saves, whole

SIZE = 2 * MiB
LOAD = whole(SIZE)


class NameChange(NamedTuple):
    format: str
    prepare: Callable[[Folder], object]
    # This returns as soon as Sheaf has reported success, and leaves no process that could sync later.
    make: Callable[..., object]
    is_made: Callable[[Folder], bool]
    # The names that it changes.
    paths: list[str]


def save_first(folder: Folder) -> None:
    saves(folder, LOAD, "f", 1)


def save_three(folder: Folder) -> None:
    saves(folder, LOAD, "f", 1, 2, 3)


def save_second(folder: Folder, **env: str) -> None:
    with Job(folder, 2, **env) as job:
        saved = job.save(LOAD, "f", 2)
    require(saved.status == OK, f"the save failed: {saved.error}")


def go_back(folder: Folder, **env: str) -> None:
    run(RELEASE / "sheaf", "rm", "f", "--after", 2, **folder.env | env)


def export(folder: Folder, number: int = 2, **env: str) -> None:
    run(RELEASE / "sheaf", "export", "f", folder.dir / "f", "--checkpoint", number, **folder.env | env)


def export_first(folder: Folder) -> None:
    saves(folder, LOAD, "f", 1, 2)
    export(folder, 1)


def close(folder: Folder, value: int = 2, **env: str) -> None:
    preload = f"LD_PRELOAD={layer('mpich')} {env.pop('LD_PRELOAD', '')}"
    program = compiled(KIT / "mpi_steps.c", cc="mpicc.mpich")
    steps = [f"ufs:{folder.dir}/f", "open", f"write:{value}:0:{SIZE // 2}", "close"]
    said = run(*MPIEXEC["mpich"], "-n", 2, "env", preload, program, *steps, SHEAF_PATHS=str(folder.dir), **env)
    require(said.count("open=0 write=0 close=0") == 2, said)


def restarts(folder: Folder) -> bool:
    read = restart(folder, LOAD, "f")
    return (read.status, read.number, read.wrong) == (OK, 2, 0)


def has_file(folder: Folder) -> bool:
    return (folder.dir / "f").is_file() and (folder.dir / "f").read_bytes() == image(SIZE, 2)


def has_both(folder: Folder) -> bool:
    # The file comes first, since a restart would mend it.
    return has_file(folder) and restarts(folder)


def is_closed(folder: Folder) -> bool:
    return (folder.dir / "f").is_file() and (folder.dir / "f").read_bytes() == b"\2" * SIZE


CHANGES = {
    "segments": NameChange("segments", save_first, save_second, restarts, ["f.sheaf/2"]),
    "flat": NameChange("flat", save_first, save_second, has_both, ["f.sheaf/2", "f"]),
    "back": NameChange("segments", save_three, go_back, restarts, ["f.sheaf/3"]),
    "flat-back": NameChange("flat", save_three, go_back, has_both, ["f.sheaf/3", "f"]),
    "export": NameChange("segments", export_first, export, has_file, ["f"]),
    "path": NameChange("segments", lambda folder: close(folder, 1), close, is_closed, ["f"]),
}

#!/usr/bin/python3
"""Promise 48. A disk has no room for a file twice, so there can be neither a draft nor a copy. The save must fail with MPI_ERR_NO_SPACE
and leave the file, with nothing that stops a restart. A handle for writing must still read, and with room the save must succeed."""
from rig import MiB, Mpi, require, runs, small_disk, verdict

SAVE = "open,0,world,w,rst resize,0,0 write,0,a,0,8 close,0"
wrong = []
for is_linked in False, True:
    where = small_disk("10m")
    (where / "rst").write_bytes(b"o" * 4 * MiB)
    (where / "other").write_bytes(b"x" * 4 * MiB)
    if is_linked:
        (where / "latest").hardlink_to(where / "rst")
    job = Mpi("mpich", 2, where, SAVE).wait(100)
    require(job.outcomes("open"), f"the save: {job}")
    outcomes = {it for verb in ("resize", "write", "close") for it in job.outcomes(verb)}
    if outcomes != {"ERR_NO_SPACE"} or "take the file out of SHEAF_PATHS" not in job.err or runs(where / "rst") != f"o{4 * MiB}":
        wrong.append(f"linked {is_linked}: the save gave {outcomes}, and left {runs(where / 'rst')}")
    restart = Mpi("mpich", 1, where, "open,0,world,w,rst get,0,0,16 close,0").wait(100)
    if not restart.is_clean or restart.outcomes("get") != ["=o16"]:
        wrong.append(f"linked {is_linked}: the restart gave {restart.lines}")
    (where / "other").unlink()
    # The save is shorter than the file was, so the version that it replaces outlasts its job.
    def left(where=where):
        return [path.suffix for path in where.glob("sheaf-incomplete/[!.]*")]
    if not Mpi("mpich", 2, where, SAVE).wait(100).is_clean or runs(where / "rst") != "a16" or left() != [".replaced"]:
        wrong.append(f"linked {is_linked}: with room, the save left {[path.name for path in where.rglob('*')]}")
verdict(not wrong, "; ".join(wrong) or "the file was left as it was until there was room")

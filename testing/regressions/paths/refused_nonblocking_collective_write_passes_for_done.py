#!/usr/bin/python3
"""Promise 50: a write that succeeds has been made. The disk is full for a moment, just as a job starts its first write to a file, with MPI_File_iwrite_at_all.
The job waits for it, and later reads the bytes back. It must get them, or an error from one of those calls. A scratch file's close does not fail either."""
from rig import *

model = program("mpich", "dropped.c")


def outcome(mode, is_full):
    where, gates = small_disk("16m"), folder()
    (where / "rst").write_bytes(b"o" * 2 * MiB)
    job = Mpi("mpich", 2, where, [model, mode, gates / "write", gates / "read"])
    reaches(gates / "write")
    with suppress(OSError):
        (where / "filler").write_bytes(bytes(20 * MiB * is_full))
    (gates / "write").touch()
    reaches(gates / "read")
    (where / "filler").unlink()
    (gates / "read").touch()
    job.wait()
    is_told = any("ERR" in job.outcomes(verb) for verb in ["start", "wait", "read"])
    return is_told or job.outcomes("got") == ["n", "n"], f"{mode}: read {job.outcomes('got')}, errors {job.errors}"


MODES = ["keep", "scratch"]
require(all(outcome(mode, False)[0] for mode in MODES), "a control went wrong")
wrong = [story for is_right, story in (outcome(mode, True) for mode in MODES) if not is_right]
verdict(not wrong, f"after a write of n over o: {wrong}")

#!/usr/bin/python3
"""Security. A job saves a file in a folder that its group may write. Just before MPI opens the draft, a member puts a link to
a private file of the job's user in its place. That file must stay as it is, and a save that succeeds must be there.
It needs root, to play two users."""
from rig import HERE, MEMBER, OWNER, Mpi, as_user, copy_of_layer, folder, give, reaches, run, runs, shim, verdict

library = copy_of_layer()
wrong = []
for case, files in [("a new file", {}), ("an old file", {"rst": b"oooo"})]:
    shared, home, gates = folder(**files), folder(profile=b"mine"), folder()
    for path, mode in [(shared, 0o2775), (home, 0o700), (home / "profile", 0o600), (gates, 0o700),
                       *((shared / name, 0o664) for name in files)]:
        give(path, mode)
    job = Mpi("mpich", 1, shared, "open,0,world,wc,rst put,0,a,0,4 close,0", before=as_user(OWNER),
              LD_PRELOAD=f"{library}:{shim(HERE / 'trip.c')}", TRIP=f"open 0 {gates}/gate sheaf-incomplete/rst.*")
    reaches(gates / "gate")
    [note] = [it for it in shared.glob("sheaf-incomplete/.rst/*") if it.suffix in (".blank", ".unsynced")]
    run(*as_user(MEMBER), "ln", "-sf", home / "profile", shared / f"sheaf-incomplete/rst.{note.stem}")
    (gates / "gate").touch()
    job.wait()
    if (home / "profile").read_text() != "mine" or job.hung or (job.is_clean and runs(shared / "rst") != "a4"):
        wrong.append(f"{case}: {job}, and the private file holds {(home / 'profile').read_text()!r}")
verdict(not wrong, "; ".join(wrong) or "no open followed the link")

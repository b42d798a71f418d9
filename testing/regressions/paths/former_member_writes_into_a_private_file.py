#!/usr/bin/python3
"""Security. sheaf-incomplete dates from when a group could write the folder. The owner has shut the group out since, and saves
a new file. Just before MPI opens the draft, a member puts a link to a private file in its place. It needs root, to play two users."""
from rig import *

library = copy_of_layer()
wrong = []
for case, maker, mode, group in [("g-w", OWNER, 0o2755, GROUP), ("+t", OWNER, 0o3775, GROUP), ("chgrp", OWNER, 0o2775, GROUP + 1),
                                 ("g-w, and the member made it", MEMBER, 0o2755, GROUP)]:
    shared, home, gates = folder(), folder(profile=b"mine"), folder()
    give(shared, 0o2775), give(home, 0o700), give(home / "profile", 0o600), give(gates, 0o700)
    Mpi("mpich", 1, shared, "open,0,world,wc,first put,0,x,0,8 sync,0 crash", before=as_user(maker), LD_PRELOAD=library).wait()
    require((shared / "sheaf-incomplete").is_dir(), "the dead job left nothing")
    give(shared, mode, group=group)
    job = Mpi("mpich", 1, shared, "open,0,world,wc,rst put,0,a,0,4 close,0", before=as_user(OWNER),
              LD_PRELOAD=f"{library}:{shim(HERE / 'trip.c')}", TRIP=f"open 0 {gates}/gate sheaf-incomplete/rst.*")
    require(eventually(lambda: (gates / "gate.ready").exists() or job.process.poll() is not None, 60), "the job did not reach its open")
    for note in shared.glob("sheaf-incomplete/.rst/*.blank"):
        attempt(*as_user(MEMBER), "ln", "-sf", home / "profile", shared / f"sheaf-incomplete/rst.{note.stem}")
    (gates / "gate").touch()
    job.wait()
    if maker == MEMBER:
        # Sheaf keeps nothing in another user's directory, and so refuses the open.
        may_not_fire(f"open 0 {gates}/gate sheaf-incomplete/rst.*")
    is_protected = (gates / "gate.ready").exists() and "is left to MPI" not in job.err
    is_saved = job.is_clean and runs(shared / "rst") == "a4" and is_protected
    is_refused = maker == MEMBER and job.outcomes("open") == ["ERR_ACCESS"] and runs(shared / "rst") == "no file"
    if (home / "profile").read_text() != "mine" or not (is_saved or is_refused):
        wrong.append(f"{case}: {job}, and the private file holds {(home / 'profile').read_text()!r}")
verdict(not wrong, "; ".join(wrong) or "the member was kept out")

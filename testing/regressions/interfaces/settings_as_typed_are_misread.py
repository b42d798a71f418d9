#!/usr/bin/python3
"""Settings come from scripts written on Windows, and from files that no shell expands. They must mean what they say. One that is misspelt
must be named, and ranks of one node that differ must not leave the restart to chance."""
from restarting import MODEL, answers, check, conclude, kept, model
from kit import INVALID, MPIEXEC, OK, RELEASE, SCRATCH, Folder, attempt, require, run

old, new = Folder(), Folder()
require(model(old, "ocean", 60).status == OK, "the first run did not save")
typed = {"HOME": str(SCRATCH), "SHEAF_STORE": f"~/{new.dir.name}\r", "SHEAF_CLUSTER": "\r", "SHEAF_FROM": f'"{old.dir}" ',
         "SHEAF_FORMAT": "Flat", "SHEAF_KEEP": "'1'", "SHEAF_LATENESS": "10min", "SHEAF_SHARED_WINDOWS": "no"}
check("the restart", model(new, "ocean", **typed)[:2], (OK, 60))
check("the saves", [model(new, "ocean", step, **typed).status for step in (61, 62)], [OK, OK])
check("what is kept", (kept(new), (new.dir / "ocean").is_file()), ({"ocean": [62]}, True))
check("the command", new.sheaf("verify", "ocean", **typed).returncode, 0)

for command in [*MPIEXEC["mpich"], "-n", 3, MODEL, "ocean"], [RELEASE / "sheaf", "ls"]:
    said = attempt(*command, SHEAF_FORM=str(old.dir), SHEAF_LOG="verbose", **Folder().env).stderr
    check(f"warnings of {command[0]}", [said.count(word) for word in ("SHEAF_FORM", "SHEAF_FROM", "SHEAF_LOG=verbose")], [1, 1, 1])

differing = ["-n", 1, "env", f"SHEAF_FROM={old.dir}", MODEL, "ocean", ":", "-n", 1, MODEL, "ocean"]
found = answers(run(*MPIEXEC["mpich"], *differing, **Folder().env))
check("ranks that differ", [(answer.status, "SHEAF_FROM" in answer.message) for answer in found], [(INVALID, True)] * 2)
conclude()

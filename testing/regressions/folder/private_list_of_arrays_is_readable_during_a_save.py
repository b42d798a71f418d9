#!/usr/bin/python3
"""Row 79. A flat file, its list of arrays and its checkpoint's directory are closed with chmod. Another user must not be able to read
that list in the copy that the next save makes, which stays if the job dies. With CONTROL=1 the saver has umask 077."""

import os
from pathlib import Path

from trap import Folder, HERE, Trap, attempt, client, require, require_root, run, verdict

require_root("act as another user")
folder, program = Folder(SHEAF_FORMAT="flat"), client(HERE / "save_array.c")
os.umask(0o022)
run(program, "f", 1, "private_name", 1000, **folder.env)
run("chmod", "go=", folder.dir / "f", folder.dir / "f.sheaf.json", folder.dir / "f.sheaf/1")


def readable():
    return attempt(
        "setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "grep", "-rls", '"private_name"', folder.dir
    ).stdout.split()


require(not readable(), f"{readable()} can be read before the save")
trap = Trap(folder).on("rename * -> */turn", "kill")
os.umask(0o077 if os.environ.get("CONTROL") == "1" else 0o022)
attempt(program, "f", 2, "private_name", 1000, **folder.env | trap.env)
verdict(not readable(), f"another user reads the old list in {[Path(path).name for path in readable()]}")

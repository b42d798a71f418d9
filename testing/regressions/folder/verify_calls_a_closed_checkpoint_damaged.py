#!/usr/bin/python3
"""Rows 73 and 13: `sheaf verify` does not call damaged what is whole.

A colleague may read checkpoint 1 but not 2. His `sheaf verify` says that the file is damaged, and that the newest whole checkpoint is 1.
So does the owner's, on a node whose reads of checkpoint 2 give ESTALE. With CONTROL=1 both can read everything.
"""
import errno
import os
import re

from trap import ALWAYS, Folder, MiB, RELEASE, Trap, attempt, require, require_root, run, saves, verdict, whole

require_root("be another user")
CONTROL = bool(os.environ.get("CONTROL"))
folder = Folder()
saves(folder, whole(MiB), "ocean", 1, 2)
run("chmod", "-R", "a+rX", folder.dir)
if not CONTROL:
    run("chmod", "-R", "go-rx", folder.dir / "ocean.sheaf/2")
stale = {} if CONTROL else Trap(folder).on("read ocean.sheaf/2/*-*", "fail", errno.ESTALE, span=ALWAYS).env
as_colleague = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
said = {"a colleague": attempt(*as_colleague, RELEASE / "sheaf", "verify", "ocean", **folder.env, SHEAF_LOG="off").stderr.strip(),
        "a stale node": folder.sheaf("verify", "ocean", **stale, SHEAF_LOG="off").stderr.strip()}
require(folder.sheaf("verify", "ocean").returncode == 0, "the file is damaged after all")
verdict(not any(re.search("ocean is damaged|whole is 1", text) for text in said.values()), f"of a whole file `sheaf verify` says {said}")

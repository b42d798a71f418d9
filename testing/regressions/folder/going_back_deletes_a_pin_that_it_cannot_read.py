#!/usr/bin/python3
"""Rows 241 and 41, and the rule that a pin stays until it is unpinned. Checkpoint 2 is pinned by hand, and whole, so going back to 1 must
be refused. But while its description gives EIO, as when one storage target is away, `sheaf_go_back` takes it for unpinned, and deletes
it. With CONTROL=1 there is no error.
"""
import errno
import os

from trap import ALWAYS, HERE, NAMES, Folder, MiB, Trap, attempt, client, kept, new_name, require, saves, verdict, whole

found = {}
for format in "segments", "flat":
    folder = Folder(SHEAF_FORMAT=format, SHEAF_KEEP="3")
    saves(folder, whole(MiB), "f", 1, 2, 3)
    require(folder.sheaf("pin", "f", 2).returncode == 0, "the pin was refused")
    trap = {} if os.environ.get("CONTROL") else Trap(folder).on("read f.sheaf/2/description", "fail", errno.EIO, span=ALWAYS).env
    went = attempt(client(HERE / "changer.c"), "f", "go_back", 1, timeout=300,
                   **folder.env, **trap, SHEAF_JOB=new_name(), SHEAF_RANK="0", SHEAF_SIZE="1")
    found[format] = NAMES[int(went.stdout.split()[0])], kept(folder, "f")
verdict(all(2 in left for _, left in found.values()), f"going back past the pin of 2 gives, and leaves: {found}")

#!/usr/bin/python3
"""docs/folder.md: a private flat file stays private. Its access control list keeps one user out, and the file system fails to
read that list. The save may fail, but must not let that user in."""
from trap import HERE, Folder, MiB, name, run, save, saves, shim, verdict, whole

load, folder = whole(MiB), Folder(SHEAF_FORMAT="flat")
saves(folder, load, "f", 1)
run("setfacl", "-m", "user:12345:---,group::r--,other::r--", folder.dir / "f")
saved = save(folder, load, "f", 2, LD_PRELOAD=str(shim(HERE / "unreadable_list.c")))
rights = run("getfacl", "-cn", folder.dir / "f").split()
verdict("user:12345:---" in rights, f"the save gave {name(saved.status)}, and the file has {rights}")

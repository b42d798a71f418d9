#!/usr/bin/python3
"""Rows 130 and 131: after a death just after a commit, a restart brings the flat file and its list up to date.

A save dies between replacing DIR/FILE and its list. The folder is copied without `.work`, as the changelog advises, and without
hard links, as by `cp -r` or `rsync -a`. A restart there leaves the list incomplete. With CONTROL=1 the copy is made by `cp -a`.
"""
import json
import os
import shutil

from trap import OK, SCRATCH, Folder, MiB, Trap, image, kept, require, restart, run, verdict, whole

original, copy, source = Folder(SHEAF_FORMAT="flat"), Folder(), SCRATCH / "input"


def save(step, **env):
    source.write_bytes(image(MiB, step))
    arrays = {"t": {"dtype": "uint8", "order": "C", "shape": [MiB], "offset": 0}}
    listed = {"version": 1, "byte_order": "little", "arrays": arrays, "metadata": {}, "attributes": {"step": step}}
    source.with_suffix(".sheaf.json").write_text(json.dumps(listed))
    original.sheaf("import", source, "f", **env)


save(1)
save(2, **Trap(original).on("rename */arrays-after -> f.sheaf.json", "kill").env)
require(kept(original, "f") == [1, 2] and (original.dir / "f").read_bytes() == image(MiB, 2), "the save has not got so far")
run("cp", "-a" if os.environ.get("CONTROL") else "-r", f"{original.dir}/.", copy.dir)
shutil.rmtree(copy.dir / "f.sheaf/.work")
require(restart(copy, whole(MiB), "f").status == OK, "the restart fails")
listed = json.loads((copy.dir / "f.sheaf.json").read_text())
verdict(listed["attributes"] == {"step": 2}, f"after a restart the list has {listed['attributes']}, incomplete: {'incomplete' in listed}")

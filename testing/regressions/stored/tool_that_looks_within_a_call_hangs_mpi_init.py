#!/usr/bin/python3
"""Row 50. A tool looks for a missing file within the calls by which the layer reads its settings. That look must not wait for them."""
from saving import PROGRAM, whole
from steps import HERE, Folder, Launch, verdict
from kit import shim

tool = shim(HERE / "looking_tool.c")
for setting in "SHEAF_FILES", "SHEAF_PATHS":
    folder = Folder()
    # Beside this, a missing file may be one that a dead job has deleted.
    (folder.dir / "sheaf-incomplete").mkdir()
    env = {setting: "rst" if setting == "SHEAF_FILES" else folder.dir / "rst", "TOOLS_FILE": folder.dir / "flag"}
    with Launch(folder, [PROGRAM, folder.dir / "rst", "whole:1", "show"], 2, "mpich", preload=[tool], **env) as job:
        if not job.ends(60) or job.out() != whole(1):
            verdict(False, f"with {setting} the job has not ended well: {job.out()!r} {job.err()[-300:]}")
verdict(True, "both jobs have ended")

#!/usr/bin/python3
"""Row 231. A flat file is saved several times, and closed with `chmod 600`. Nobody whom it keeps out may read an older checkpoint, even if
a colleague has saved that. Before the `chmod` the colleague can restart, and write through MPI-IO. Going back opens the image again."""

import os

from common import KIT, OWNER, STRANGER, attempt, directory, require
from kit import MPIEXEC, RELEASE, Folder, compiled, layer, new_name, verdict

os.umask(0o002)
STEPS = compiled(KIT / "mpi_steps.c", cc="mpicc.mpich")
COLLEAGUE, THIRD = STRANGER, STRANGER + 1


def as_member(uid):
    return ["setpriv", f"--reuid={uid}", f"--regid={OWNER}", "--clear-groups"]


def close_by(uid, folder, letter):
    """The first bytes are always inherited."""
    write = f"write:{ord(letter)}:{0 if letter == 'A' else 1000}:100000"
    program = ["env", f"LD_PRELOAD={layer('mpich')}", STEPS, "sheaf:sea", "open", write, "close"]
    job = attempt(*as_member(uid), *MPIEXEC["mpich"], "-n", 1, *program, **folder.env)
    if "close=0" not in job.stdout or not (folder.dir / "sea").read_bytes().startswith(b"A" * 1000 + letter.encode()):
        verdict(False, f"user {uid} could not write on: {job.stderr[-300:]}")


def readable_by(uid, folder):
    return attempt(*as_member(uid), "grep", "-rls", "A" * 64, folder.dir).stdout.split()


wrong = []
for savers in [OWNER] * 4, [OWNER, OWNER, OWNER, COLLEAGUE], [OWNER, COLLEAGUE, OWNER, COLLEAGUE]:
    folder = Folder(directory(new_name(), OWNER, 0o2775), SHEAF_FORMAT="flat", SHEAF_KEEP="3")
    for uid, letter in zip(savers, "ABCD", strict=True):
        close_by(uid, folder, letter)
    file = folder.dir / "sea"
    require(str(file) in readable_by(THIRD, folder), "the file is private before the chmod")
    if (kept := sorted(path.name for path in folder.dir.glob("sea.sheaf/[0-9]"))) != ["2", "3", "4"]:
        wrong.append(f"{savers} keep {kept}")
    file.chmod(0o600)
    if found := readable_by(THIRD, folder):
        wrong.append(f"after {savers} others can read {found}")
    file.chmod(0o444)
    gone_back = attempt(*as_member(OWNER), RELEASE / "sheaf", "rm", "sea", "--after", 3, **folder.env)
    if gone_back.returncode != 0 or str(file) not in readable_by(THIRD, folder) or file.stat().st_mode & 0o7777 != 0o444:
        wrong.append(f"after {savers}, going back leaves the mode {file.stat().st_mode:o}: {gone_back.stderr[-200:]}")
verdict(not wrong, "; ".join(wrong) or "only the file itself was open to others")

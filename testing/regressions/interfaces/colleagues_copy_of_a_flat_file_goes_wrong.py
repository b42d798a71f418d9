#!/usr/bin/python3
"""Promises 34 and 79. A job dies between its commit and the replacement of a flat file, whose owner then changes its rights. A colleague
finishes the commit, which takes a copy. Whatever befalls him, the file must be a whole checkpoint with the owner's rights, and the owner
must be able to carry on."""
import errno
import os
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from common import OWNER, as_user, directory, shut_out_the_stranger
from trap import ALWAYS, OK, Folder, Hung, Job, MiB, Trap, image, kept, new_name, require, restart, run, save, saves, verdict, whole

os.umask(0o002)
OWNERS = as_user(OWNER)
COLLEAGUES = ["setpriv", f"--reuid={OWNER + 2}", f"--regid={OWNER}", "--clear-groups"]
LIST = "system.posix_acl_access"
Change = Callable[[Path], None]


def chmod(mode: int) -> Change:
    return lambda file: file.chmod(mode)


def rights(file: Path) -> tuple[str, bool]:
    return oct(file.stat().st_mode & 0o505), LIST in os.listxattr(file)


def team_trap(folder: Folder, *rule: object) -> Trap:
    trap = Trap(folder).on(*rule) if rule else Trap(folder)
    run("chmod", "-R", "a+rwX", trap.dir)
    return trap


def problem(change: Change, expected: list[int], *fault: object) -> str | None:
    """The file must then be one of the `expected` checkpoints."""
    folder = Folder(directory(new_name(), OWNER, 0o2775), SHEAF_FORMAT="flat")
    file = folder.dir / "sea"
    saves(folder, whole(MiB), "sea", 1, wrap=lambda rank: OWNERS)
    trap = team_trap(folder, "rename * -> sea.sheaf/2", "killafter")
    with Job(folder, 1, 1, wrap=lambda rank: OWNERS + trap.only(0)(rank)) as job, suppress(Hung):
        job.save(whole(MiB, 1), "sea", 2)
    require(kept(folder, "sea") == [1, 2] and file.read_bytes() == image(MiB, 1), "the job did not die just after its commit")
    change(file)
    wanted = rights(file)

    trap = team_trap(folder, *fault)
    read = None
    with Job(folder, 1, 1, wrap=lambda rank: COLLEAGUES + trap.only(0)(rank)) as job, suppress(Hung):
        read = job.read(whole(MiB, 1), "sea")
        job.leave()
    case = f"{wanted}, {fault}"
    if read[:3] != (OK, 2, 0) if read else not trap.hits():
        return f"{case}: the colleague's restart gave {read}"
    if rights(file) != wanted or file.read_bytes() not in [image(MiB, number) for number in expected]:
        return f"{case}: after the colleague's restart the file has {rights(file)}, or other bytes than {expected}"
    if restart(folder, whole(MiB), "sea", wrap=lambda rank: OWNERS).status != OK or file.read_bytes() != image(MiB, 2):
        return f"{case}: the owner's restart has not brought the file up to date"
    saved = save(folder, whole(MiB), "sea", 3, wrap=lambda rank: OWNERS)
    if saved.status != OK or rights(file) != wanted or file.read_bytes() != image(MiB, 3):
        return f"{case}: the owner's save gave {saved.error or 'OK'}, and the file has {rights(file)}"
    return None


CASES = [
    (chmod(0o660), [2]),
    (chmod(0o555), [2]),
    (shut_out_the_stranger, [2]),
    # The colleague may no longer read the file, so it is not his to replace.
    (chmod(0o600), [1]),
    (chmod(0o660), [1], "write *-copy-*", "fail", errno.ENOSPC, 0, ALWAYS),
    (chmod(0o660), [1], "fsync *-copy-*", "kill"),
    (chmod(0o660), [2], "@(rename|exchange) * -> sea", "killafter"),
    (chmod(0o660), [2], "unlink */image", "kill"),
]
with ThreadPoolExecutor(4) as pool:
    wrong = list(filter(None, pool.map(lambda case: problem(*case), CASES)))
verdict(not wrong, "\n".join(wrong) or "the file kept its rights")

#!/usr/bin/python3
"""Promise 79: no other user locks the owner out. A user saves to a colleague's folder that their group may write, as root of a user namespace that also maps
65,536 subordinate ids, as rootless Podman and Docker do. The colleague must still be able to save.
If the folder does not pass on its group, the job cannot share its directories, and may be refused. In the control the job has no such namespace."""
import sys

sys.dont_write_bytecode = True
from rootless import *

load = small_load()


def first_save(folder, prefix):
    with Job(folder, 2, wrap=lambda rank: prefix) as job:
        outcome = job.save(load, uuid.uuid4().hex, 1) if job.joined.status == OK else job.joined
        job.leave()
    return outcome


def trouble(prefix, mode, may_refuse=False):
    folder = Folder(team_directory())
    folder.dir.chmod(mode)
    guests = first_save(folder, prefix)
    if guests.status != OK and not (may_refuse and guests.status == DENIED and "chmod g+s" in guests.error):
        return f"in a folder of mode {mode:o}, the guest gets {name(guests.status)}. {guests.error}"
    owners = first_save(folder, member(COLLEAGUE))
    if owners.status != OK:
        return f"in a folder of mode {mode:o}, the owner gets {name(owners.status)}, and .sheaf belongs to user {(folder.dir / '.sheaf').stat().st_uid}"


require(not trouble(member(OWNER), 0o770), "the control failed")
with container() as prefix:
    why = trouble(prefix, 0o2770) or trouble(prefix, 0o770, may_refuse=True)
verdict(not why, why or "the owner can save")

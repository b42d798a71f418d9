#!/usr/bin/python3
"""Security. In the job's user namespace its user has the number of all who are not mapped. In a sticky directory it must refuse a stranger's
sheaf-incomplete for being his, since he can change its mode at any moment. It must not count on replacing a stranger's file there.
Nor may it believe a record that a member of its group has replaced."""
from rig import *

NOBODY = as_user(OWNER) + ["unshare", "--user", "--map-user=65534"]
if attempt(*NOBODY, "true").returncode:
    print("skipped: users may not make user namespaces", flush=True)
    sys.exit(77)
os.umask(0o022)
preload, wrong = copy_of_layer(), []


def place(mode, user):
    where, gates = folder(rst=b"old"), folder()
    give(where, mode, user), give(where / "rst", 0o644), give(gates, 0o700)
    return where, gates


def start(where, gates):
    return Mpi("mpich", 1, where, f"open,0,world,wc,rst put,0,a,0,8 pause,{gates}/written close,0", before=NOBODY, LD_PRELOAD=preload)


for maker in (OWNER, MEMBER):
    sticky, gates = place(0o1777, 0)
    run(*as_user(maker), "mkdir", sticky / "sheaf-incomplete")
    (gates / "written").touch()
    job = start(sticky, gates).wait()
    due = "1 file committed" if maker == OWNER else "sheaf-incomplete is another user's"
    outcome = (True, "a8") if maker == OWNER else (False, "o1l1d1")
    if (job.is_clean, runs(sticky / "rst")) != outcome or due not in job.err:
        wrong.append(f"with a directory of user {maker}, the job ended with {job}, and said {job.notices[:1]}")

for owner in (OWNER, MEMBER):
    sticky, gates = place(0o1777, 0)
    give(sticky / "rst", 0o666, owner)
    (gates / "written").touch()
    job = start(sticky, gates).wait()
    is_protected = "1 file committed" in job.err
    if not job.is_clean or runs(sticky / "rst") != "a8" or is_protected != (owner == OWNER):
        wrong.append(f"with a file of user {owner}, the job ended with {job}")

for replacer in (OWNER, MEMBER):
    shared, gates = place(0o2775, OWNER)
    job = start(shared, gates)
    reaches(gates / "written")
    record, = shared.glob("sheaf-incomplete/.rst/*.record")
    run(*as_user(replacer), "sh", "-c", 'cp "$0" "$0.copy" && mv "$0.copy" "$0"', record)
    (gates / "written").touch()
    job.wait()
    if ("has replaced the job's record" in job.err) != (replacer == MEMBER) or job.is_clean != (replacer == OWNER):
        wrong.append(f"with a record by user {replacer}, the job ended with {job}")
verdict(not wrong, "; ".join(wrong) or "the job told its own from a stranger's")

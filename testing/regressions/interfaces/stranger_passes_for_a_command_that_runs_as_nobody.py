#!/usr/bin/python3
"""Another user has no say in a command. In its user namespace its own user has the number of all who are not mapped. In a sticky directory
it must tell its own files from a stranger's: the target of an export, the list beside an import, and the folder of a cluster."""
from rootless import *

NOBODY = as_user(OWNER) + ["unshare", "--user", "--map-user=65534"]
os.umask(0o022)
folder, shared = Folder(directory("home", OWNER, 0o700)), directory("tmp", 0, 0o1777)
sheaf = lambda *words: attempt(*NOBODY, RELEASE / "sheaf", *words, **folder.env)
for words in [("run", "-n", 2, "--", client("examples/arrays.c")), ("export", "sea", shared / "sea"), ("export", "sea", shared / "sea"),
              ("import", shared / "sea", "again")]:
    done = sheaf(*words)
    require(done.returncode == 0, f"with its own files, {words[0]} failed: {done.stderr}")

os.chown(shared / "sea.sheaf.json", STRANGER, STRANGER)
(shared / "his").touch()
(shared / "his").chmod(0o666)
os.chown(shared / "his", STRANGER, STRANGER)
cluster = directory("tmp/cluster", STRANGER, 0o755)
commands = [("import", shared / "sea", "other"), ("export", "sea", shared / "his"), ("up", cluster)]
trusting = [words[0] for words in commands if "belongs to user" not in sheaf(*words).stderr]
verdict(not trusting, f"these took a stranger's file for their own: {trusting}")

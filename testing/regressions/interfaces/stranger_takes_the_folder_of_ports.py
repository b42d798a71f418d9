#!/usr/bin/python3
"""Another user has no say in a cluster. He makes the folder in /tmp in which sheaf up notes its user's ports, or locks the one that is there.
sheaf up must still start a cluster."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *

# The name of the folder has the user in it, so this script has a user of its own.
USER = 1_000_000 + os.getpid()
LOCK = """
import fcntl, os, sys
try: fcntl.flock(os.open(sys.argv[1], os.O_RDONLY), fcntl.LOCK_EX)
except OSError: pass
print(flush=True)
sys.stdin.read()
"""
os.umask(0o022)
home, claims = directory("home", USER, 0o755), Path(f"/tmp/sheaf-ports-{USER}")
atexit.register(shutil.rmtree, claims, ignore_errors=True)


def starts(name):
    try:
        return attempt(*as_user(USER), RELEASE / "sheaf", "up", home / name, "--servers", 2, "--aggregators", 0, timeout=90).returncode == 0
    except subprocess.TimeoutExpired:
        return False
    finally:
        attempt(*as_user(USER), RELEASE / "sheaf", "down", home / name)


def starts_while_locked(name):
    holder = subprocess.Popen([*as_user(STRANGER), sys.executable, "-c", LOCK, claims], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    holder.stdout.readline()
    try:
        return starts(name)
    finally:
        holder.communicate()


require(starts("control"), "sheaf up fails when it is left alone")
started = {"locked": starts_while_locked("locked")}
shutil.rmtree(claims)
run(*as_user(STRANGER), "mkdir", claims)
started["made"] = starts("made")
verdict(all(started.values()), f"whether sheaf up starts after the stranger has locked or made the folder: {started}")

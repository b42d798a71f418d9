#!/usr/bin/python3
"""Promise 79. The owner closes a directory that holds checkpoints. Another user must be unable to read them, also while they expire
or are removed."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *

os.umask(0o022)
load = small_load()
SPY = """
import glob, os, sys
store, stop = sys.argv[1:]
print(flush=True)
while not os.path.exists(stop):
    for path in glob.glob(f"{store}/.sheaf/*/*/*/*") + glob.glob(f"{store}/private/sea.sheaf/.work/*/*"):
        try:
            if len(open(path, "rb").read()) > 100000:
                sys.exit(7)
        except OSError:
            pass
"""


def is_read(is_closed_at_first):
    folder = Folder()
    (folder.dir / "private").mkdir(0o700 if is_closed_at_first else 0o755)
    with Job(folder, SHEAF_KEEP="4") as job:
        require(all(job.save(load, "private/sea", number).status == OK for number in range(1, 5)), "a save failed")
        (folder.dir / "private").chmod(0o700)
        stop = folder.dir.with_suffix(".stop")
        spy = subprocess.Popen([*as_user(STRANGER), sys.executable, "-c", SPY, folder.dir, stop], cwd="/", stdout=subprocess.PIPE)
        try:
            spy.stdout.readline()
            require(all(job.save(load, "private/sea", number).status == OK for number in range(5, 9)), "a save failed")
            job.leave()
        finally:
            stop.touch()
    return spy.wait() == 7


require(not is_read(True), "the control, a directory that was always closed, failed")
is_open = is_read(False)
verdict(not is_open, f"another user {'has' if is_open else 'has not'} read a checkpoint of a directory of mode 700 as it expired")

#!/usr/bin/python3
"""Promise 79 and docs/folder.md, "Private files". The owner closes a flat DIR/FILE and its FILE.sheaf to others. After `sheaf rm --after`,
and after the saves that follow, another user must still be unable to read it."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *

os.umask(0o022)
load = small_load()


def is_read(goes_back):
    """Whether a stranger reads a checkpoint that was saved after the file had been closed."""
    folder = Folder(SHEAF_FORMAT="flat")
    with Job(folder) as job:
        require(job.save(load, "sea", 1).status == job.save(load, "sea", 2).status == OK, "a save failed")
        (folder.dir / "sea.sheaf").chmod(0o700)
        (folder.dir / "sea").chmod(0o600)
        if goes_back:
            require(folder.sheaf("rm", "sea", "--after", 1).returncode == 0, "going back failed")
        require(job.save(load, "sea", 3).status == OK, "the last save failed")
        job.leave()
    return subprocess.run([*as_user(STRANGER), "cat", folder.dir / "sea"], capture_output=True).stdout == image(SIZE, 3)


require(not is_read(False), "the control, which does not go back, failed")
is_open = is_read(True)
verdict(not is_open, f"after going back, another user {'reads' if is_open else 'cannot read'} the next checkpoint of a file that had mode 600")

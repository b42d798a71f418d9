#!/usr/bin/python3
"""Promise 72: an export gives exactly one checkpoint or fails, and import is the reverse. Two exports go to one name, one with arrays and one without.
The first is stopped before each of its renames in turn, while the second runs. An import must never take one's bytes with the other's list."""
import itertools
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

folder, stopper = Folder(), shim(Path(__file__).with_name("stop_at_rename.c"))
require(folder.sheaf("run", "-n", 2, "--", client("examples/arrays.c")).returncode == 0, "the model does not run")
require(folder.sheaf("export", "sea", SCRATCH / "sea").returncode == 0, "an export fails")
(SCRATCH / "plain").write_bytes(bytes((SCRATCH / "sea").stat().st_size))
require(folder.sheaf("import", SCRATCH / "plain", "plain").returncode == 0, "an import fails")


def mix(case):
    (first, second), renames = case
    out, into = Folder().dir / "out", Folder()
    env = os.environ | folder.env | {"LD_PRELOAD": str(stopper), "STOP_AFTER": str(renames)}
    slow = subprocess.Popen([RELEASE / "sheaf", "export", first, out], env=env, stdout=subprocess.DEVNULL)
    os.waitid(os.P_PID, slow.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    other = folder.sheaf("export", second, out)
    slow.send_signal(signal.SIGCONT)
    slow.wait()
    if other.returncode or into.sheaf("import", out, "f").returncode:
        return f"{second} beside {first}, after {renames} renames: no pair to import"
    has_arrays = bool(json.loads(into.sheaf("ls", "--json").stdout)["files"][0]["checkpoints"][0]["arrays"])
    is_sea = out.read_bytes() == (SCRATCH / "sea").read_bytes()
    return has_arrays != is_sea and f"{second} beside {first}, after {renames} renames: the wrong list"


cases = itertools.product([("sea", "plain"), ("plain", "sea")], range(8))
wrong = [it for it in ThreadPoolExecutor(4).map(mix, cases) if it]
verdict(not wrong, "; ".join(wrong) or "each image had its own list")

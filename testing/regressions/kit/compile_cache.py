"""Compiles each C file once for all the scripts of a run. The runner names the folder, and removes it afterwards."""
import fcntl
import hashlib
import os
import shutil
from pathlib import Path

CACHE = os.environ.get("SHEAF_TEST_COMPILED")
SCRIPTS = Path(__file__).resolve().parents[1]


def build_once(command, source, out, scratch, run):
    """Has `run` carry out the compiler's `command`, so that it leaves `out`, unless another script has done the same."""
    words = [str(word) for word in command]
    # Only the scripts' own files stay the same for a whole run. So must all that the flags name.
    is_shared = CACHE and Path(source).resolve().is_relative_to(SCRIPTS) and not any(str(scratch) in word for word in words)
    if not is_shared:
        run(*words, "-o", out)
        return
    # A compiler's wrapper takes flags from its variables.
    settings = sorted(item for item in os.environ.items() if item[0].startswith(("OMPI_", "MPICH_", "HDF5_")) or item[0].endswith("PATH"))
    cached = Path(CACHE, hashlib.sha256(repr((words, os.getcwd(), settings)).encode()).hexdigest())
    with cached.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not cached.exists():
            run(*words, "-o", out)
            shutil.copy(out, cached.with_suffix(".part")).rename(cached)
            return
    shutil.copy(cached, out)

#!/usr/bin/python3
"""Promise 95: SHEAF_COMPRESS=on always compresses. A Python program saves a field that shrinks well with `sheaf.save`.
CONTROL=1 saves it through `Job.join()`, in the same single process."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import MiB, python_with_sheaf, run  # noqa: E402
from kit import Folder, found_in, verdict  # noqa: E402

save = "with sheaf.Job.join() as job: job.save" if os.environ.get("CONTROL") else "sheaf.save"
store = Folder(SHEAF_COMPRESS="on")
run(*python_with_sheaf(), "-c", f"import numpy, sheaf\n{save}('sea', 1, {{'t': numpy.arange(2.0**20)}})", **store.env)
stored = sum(path.stat().st_size for path in found_in(store.dir / "sea.sheaf", "**") if path.is_file())
verdict(stored < 6 * MiB, f"{8 * MiB} bytes take {stored}")

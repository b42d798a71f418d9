#!/usr/bin/python3
"""Rows 87 and 8: two launches never mix. Two tasks of `sheaf run` each run `mpiexec -n 2 member`, and each rank has process ids of its
own, as in a container. Each run's save must be its own, or be refused. CONTROL=1 shares the ids."""
import os
import sys
from pathlib import Path

import numpy as np

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import HERE  # noqa: E402
from kit import MPIEXEC, RELEASE, SCRATCH, Folder, attempt, compiled, require, require_root, verdict  # noqa: E402

require_root("make namespaces")
CONTAINER = ["unshare", "--fork", "--mount-proc", *([] if os.environ.get("CONTROL") else ["--pid"])]
member = compiled(HERE / "member.c", "-Iinclude", f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}", cc="mpicc.mpich")
# UCX's shared memory would need the ids of the other ranks.
folder, out = Folder(SHEAF_LATENESS="15", UCX_TLS="self,tcp", UCX_NET_DEVICES="lo"), SCRATCH / "out"
done = attempt(RELEASE / "sheaf", "run", "-n", 2, "sh", "-c", 'exec "$@" $((1 + SHEAF_RANK)) </dev/null', "sh",
               *MPIEXEC["mpich"], "-n", 2, *CONTAINER, member, **folder.env)
require(len(done.stdout.splitlines()) == 4, f"the ranks did not run: {done.stdout[-300:]} {done.stderr[-300:]}")
cells = [] if folder.sheaf("export", "restart", out).returncode else np.fromfile(out, "<i8").tolist()
verdict(len(set(cells)) <= 1, f"the checkpoint's cells are from the runs {cells}")

#!/usr/bin/python3
"""Promise 1: a server whose disk no longer gives back what it stores confirms nothing.
A new file is written through MPI-IO and synced. Then one disk of six starts to lose all that is newly written to it.
The program writes more and closes the file, and another server is lost at once."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

EACH, STEPS = 6 * MiB, 3
cluster = Cluster(6, 2)
cluster.env |= {"LD_PRELOAD": str(shim(Path(__file__).with_name("new_writes_shim.c"))), "SHIM_DIR": str(cluster.faults)}
program = compiled(Path(__file__).with_name("write_alone.c"), cc="mpicc.openmpi")
with cluster:
    flag = cluster.faults / f"{cluster.role('server')[1]['id']}.garble"
    written = attempt(*MPIEXEC["openmpi"], "-n", 1, "env", f"LD_PRELOAD={layer('openmpi')}", program, "sheaf:f", STEPS, EACH, flag,
                      SHEAF_CLUSTER=cluster.env["SHEAF_CLUSTER"])
    require(flag.exists() and written.returncode == 0, f"the file was not closed: {written.stderr[-300:]}")
    cluster.destroy(cluster.role("server")[4])
    exported = cluster.sheaf("export", "f", SCRATCH / "out")
    expected = b"".join(bytes([step + 1]) * EACH for step in range(STEPS))
    is_whole = exported.returncode == 0 and (SCRATCH / "out").read_bytes() == expected
    verdict(is_whole, f"after the loss of one server the file is {'whole' if is_whole else 'lost'}. {exported.stderr.strip()[-200:]}")

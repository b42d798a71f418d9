#!/usr/bin/python3
"""Promises 48, 103 and 106: the previous file stays whole, a pattern is a shell's glob, and a senseless value is refused. SHEAF_PATHS has
a pattern that bash matches with the file: a range in braces, or a doubled star. The layer matches nothing, and gives no warning. So a job
that dies leaves half of each version."""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Folder, KIT, MPIEXEC, attempt, compiled, layer, require, run, verdict

PATTERNS = ["rst_{01,02,03}.nc", "rst*.nc"] if os.environ.get("CONTROL") == "1" else ["rst_{01..03}.nc", "**.nc"]
program, problems = compiled(KIT / "mpi_steps.c", cc="mpicc.mpich"), []
for pattern in PATTERNS:
    file = Folder().dir / "rst_02.nc"
    file.write_bytes(before := b"\1" * 4000)
    pattern = f"{file.parent}/{pattern}"
    require(str(file) in run("bash", "-c", f"echo {pattern}").split(), f"bash does not match {pattern}")
    job = attempt(*MPIEXEC["mpich"], "-n", 2, "env", f"LD_PRELOAD={layer('mpich')}", program, file,
                  "open", "write:2:0:1000", "sync", "sh:true", "crash", SHEAF_PATHS=pattern)
    if file.read_bytes() != before and "sheaf" not in job.stderr.lower():
        problems.append(f"under {Path(pattern).name} the previous file is torn, and nothing was said")
verdict(not problems, "; ".join(problems) or "the previous file is whole, or the pattern was refused")

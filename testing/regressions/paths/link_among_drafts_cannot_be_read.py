#!/usr/bin/python3
"""Promise 142: an unfinished file can be read. A user copies a run's folder as links, with `cp -as`, and reads a draft through the copy
while the layer is loaded. The control is the same job without the layer."""

from rig import SCRATCH, Mpi, folder, require, run, verdict

first, copy = folder(), SCRATCH / "copy"
DRAFT = "sheaf-incomplete/rst.0123456789abcdef"
(first / DRAFT).parent.mkdir()
(first / DRAFT).write_text("aaaa")
run("cp", "-as", first, copy)
control, job = (Mpi("mpich", 1, copy, ["cat", DRAFT], sheaf=sheaf).wait() for sheaf in (False, True))
require(control.out == "aaaa", f"the control failed: {control.err[-300:]}")
verdict(job.out == "aaaa", f"the read through the link gave {job.out!r}")

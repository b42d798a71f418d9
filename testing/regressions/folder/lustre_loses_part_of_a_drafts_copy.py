#!/usr/bin/python3
"""Promise 13, on Lustre: a program changes a few bytes of an ordinary file, and a write of the layer's copy of the rest is lost
in silence. Whatever the close says, the bytes that the program has not written must stay."""
from trap import HERE, KIT, MPIEXEC, SCRATCH, Folder, MiB, attempt, compiled, image, layer, require, shim, verdict

file, log, before = Folder().dir / "f", SCRATCH / "lost", image(4 * MiB, 1)
file.write_bytes(before)
preload = f"LD_PRELOAD={layer('mpich')} {shim(HERE / 'untold_loss.c')}"
program = [compiled(KIT / "mpi_steps.c", cc="mpicc.mpich"), f"ufs:{file}", "open", "write:2:0:4", "close"]
ended = attempt(*MPIEXEC["mpich"], "-n", 2, "env", preload, *program, SHEAF_PATHS=str(file), UNTOLD_LOSS_LOG=str(log))
require(log.exists(), "no write was lost")
verdict(file.read_bytes()[8:] == before[8:], " ".join(ended.stdout.split()))

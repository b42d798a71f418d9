#!/usr/bin/python3
"""docs/mpiio.md: one rank prints the reason for a collective call's error. That rank is slow, and another ends the job."""
from steps import HERE, Folder, Launch, compiled, require, verdict

program = compiled(HERE / "slow_to_explain.c", "-rdynamic", cc="mpicc.mpich")


def is_explained(ending):
    with Launch(Folder(), [program, ending], 2, "mpich") as job:
        require(job.ends() and job.process.returncode != 0, f"the job did not fail: {job.err()[-300:]}")
        is_said = "sheaf: " in job.err()
        require(not is_said or (job.dir / "held").is_symlink(), "the rank was not held up")
        return is_said


silent = [ending for ending in ("fatal", "abort") if not is_explained(ending)]
verdict(not silent, f"the endings without a reason: {silent}")

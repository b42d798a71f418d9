#!/usr/bin/python3
"""docs/mpiio.md: a rank prints the reason for an error. It then ends the job, before MPICH's launcher has read that line."""
from steps import HERE, Folder, Launch, compiled, require, verdict

program = compiled(HERE / "slow_launcher.c", "-rdynamic", cc="mpicc.mpich")


def is_explained(ending):
    with Launch(Folder(), [program, ending], 2, "mpich") as job:
        require(job.ends() and job.process.returncode != 0, f"the job did not fail: {job.err()[-300:]}")
        require((job.dir / "held").is_symlink(), "the launcher was not held up")
        return "sheaf: " in job.err()


# A launcher that has both waiting drops the line about once in six times.
silent = [ending for ending in ["fatal", "exit"] + ["abort"] * 16 if not is_explained(ending)]
verdict(not silent, f"the endings without a reason: {silent}")

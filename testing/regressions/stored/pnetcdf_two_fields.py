"""Runs pnetcdf_two_fields.c."""
import re

from every_store import name_in
from steps import HERE, Launch, compiled, require

PROGRAM = compiled(HERE / "pnetcdf_two_fields.c", "-lpnetcdf", cc="mpicc.openmpi")


def start(store, action, number):
    return Launch(store, [PROGRAM, action, name_in(store, "rst.nc"), number], 2)


def answers(job):
    require(job.ends() and job.process.returncode == 0, f"a job failed: {job.err()[-300:]}")
    found = sorted(re.findall(r"(?:close|read): (ok|failed|-?\d+ -?\d+ -?\d+)", job.out()))
    require(len(found) == 2, f"a job printed {job.out()}")
    return found


def do(store, action, number=0):
    with start(store, action, number) as job:
        return answers(job)


def save(store, step):
    require(do(store, "save", step) == ["ok", "ok"], f"the save of step {step} failed")

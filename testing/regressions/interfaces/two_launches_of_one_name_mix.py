#!/usr/bin/python3
"""Runs that a launcher numbers and names never mix. Two launches of two ranks have one SHEAF_JOB, and each saves a file of its own. Rank
1 of the first is late, as is rank 0 of the second."""
import os
import subprocess

from restarting import MODEL, answers, check, conclude, kept
from kit import MPIEXEC, OK, RELEASE, Folder

LATE = '[ "${SHEAF_RANK:-${OMPI_COMM_WORLD_RANK:-$PMI_RANK}}" = "$0" ] && sleep 5; exec "$@"'

for name, launcher in (MPIEXEC | {"sheaf run": [RELEASE / "sheaf", "run"]}).items():
    folder = Folder(SHEAF_JOB="model", SHEAF_LATENESS="60")
    commands = [[*launcher, "-n", "2", "sh", "-c", LATE, late, MODEL, f"f{late}", "1"] for late in "10"]
    launches = [subprocess.Popen(command, env=os.environ | folder.env, stdout=subprocess.PIPE, text=True) for command in commands]
    statuses = [answer.status for launch in launches for answer in answers(launch.communicate()[0])]
    check(name, (statuses, kept(folder)), ([OK] * 4, {"f0": [1], "f1": [1]}))
conclude()

#!/usr/bin/python3
"""Two launches never mix, even with one SHEAF_JOB. Only rank 0 of one has started, and only rank 1 of the other. `pbsdsh` names neither,
and a container hides the proxy that names those of MPICH. No rank may save. With the name that the error asks for, a launch must save."""
import os
import subprocess

from restarting import MODEL, check, conclude, kept
from kit import MPIEXEC, Folder, require_root

require_root("hide a rank's ancestors")
CONTAINED = 'case "$0" in *$PMI_RANK*) exec unshare --pid --fork --mount-proc "$@"; esac'


def pbsdsh(ranks):
    return [["env", "PBS_JOBID=5.pbs", "PBS_NP=2", f"PBS_VNODENUM={rank}", f"PBS_TASKNUM={int(rank) + 2}"] for rank in ranks]


def contained(ranks):
    return [[*MPIEXEC["mpich"], "-n", "2", "sh", "-c", CONTAINED, ranks]]


def save(commands, **env):
    """What the ranks print, and what the folder then has."""
    folder = Folder(SHEAF_JOB="model", SHEAF_LATENESS="60", SHEAF_INTERFACE="lo", **env)
    started = [subprocess.Popen([*command, MODEL, "f", "1"], env=os.environ | folder.env, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                                text=True) for command in commands]
    return "".join(process.communicate()[0] for process in started), kept(folder)


for launch in pbsdsh, contained:
    said, files = save(launch("0") + launch("1"))
    check(f"{launch.__name__}, halves of two", (said.count("SHEAF_LAUNCH"), files), (2, {}))
    check(f"{launch.__name__}, named", save(launch("01"), SHEAF_LAUNCH="first")[1], {"f": [1]})
conclude()

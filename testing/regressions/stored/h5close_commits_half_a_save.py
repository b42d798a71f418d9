#!/usr/bin/python3
"""Promise 90: H5close commits no file that was not flushed. After one of two fields, a model calls H5close.
It is then killed, or it fails in its first save, or it fails and is static. Each control leaves H5close out."""
from concurrent.futures import ThreadPoolExecutor

from hdf5_endings import ROUTES, Run
from steps import HERE, SCRATCH, hdf5_program, require, run, verdict

usual, static = hdf5_program("hdf5_last_steps.c"), hdf5_program("hdf5_last_steps.c", linking="static")
header, killed = SCRATCH / "killed.h", SCRATCH / "killed"
header.write_text("#include <signal.h>\n#include <stdlib.h>\n#define exit(status) raise(SIGKILL)\n")
run("env", "-C", SCRATCH, "h5pcc.openmpi", "-shlib", f"-include{header}", HERE / "hdf5_last_steps.c", "-o", killed)
# The program, how it ends, and the fields of the save before.
CASES = {
    "killed": (killed, "meet exit2", "1 1"),
    "first save": (usual, "finalize exit2", ""),
    "static": (static, "finalize exit2", "1 1"),
}


def restart_after(case, prefix, shut):
    program, ending, before = CASES[case]
    saves = Run(program, prefix)
    if before:
        saves.job(1, "create a b close finalize")
    require(saves.job(2, f"create a {shut} {ending}").process.returncode != 0, f"{case}: the job ended well")
    return saves.job(0, "show finalize").out().strip()


def wrong_restarts(route):
    wrong = []
    for case, (_, _, before) in CASES.items():
        require(restart_after(case, ROUTES[route], "") == before, f"{case}, {route}: the control failed")
        if (found := restart_after(case, ROUTES[route], "shut")) != before:
            wrong.append(f"{case}, {route}: {found}")
    return wrong


with ThreadPoolExecutor() as pool:
    halves = [line for wrong in pool.map(wrong_restarts, ROUTES) for line in wrong]
verdict(not halves, f"restarts that read a field of the failed save: {'; '.join(halves) or 'none'}")

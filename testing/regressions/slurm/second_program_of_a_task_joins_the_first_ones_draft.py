#!/usr/bin/python3
"""Promise 55. Each task of one srun runs two MPI programs in turn, which have the same job and step.
The first never closes its file. The second's close must commit its own bytes, and none of the first's.
Or the first fails half way through a save in several opens. The second must not read that mix as its own."""
from rig import Mpi, is_clean, store
from kit import require
from restarting import check, conclude

for path in "rst", "sheaf:rst":
    folder = store(SHEAF_PATHS="rst")
    abandoned = f"01/open,0,pair,wc,{path} 01/write,0,x,0,4"
    finished = f"23/open,0,pair,wc,{path} 23/write,0,a,0,2 23/close,0"
    job = Mpi("Open MPI", "pmix").srun(folder.dir, abandoned, finished, **folder.env)
    check(f"{path}: the programs", is_clean(job) or job.stderr[-200:], True)
    saved = folder.dir / "rst"
    if path.startswith("sheaf:"):
        saved = folder.dir / "exported"
        folder.sheaf("export", "rst", saved)
    check(f"{path}: the file", saved.exists() and saved.read_text(), "aaaa")

    half = f"01/open,0,pair,w,{path} 01/write,0,x,0,1 01/close,0 fail"
    restart = f"2/open,0,self,r,{path} 2/get,0,0,4 2/close,0"
    job = Mpi("Open MPI", "pmix").srun(folder.dir, half, restart, **folder.env)
    require("0 close ok" in job.stdout, f"the first program: {job}")
    check(f"{path}: the restart's open fails", "2 open ERR" in job.stdout or job.stdout, True)
conclude()

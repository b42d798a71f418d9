#!/usr/bin/python3
"""Promise 55. Each task of one srun runs two MPI programs in turn, which have the same job and step.
The first never closes its file. The second's close must commit its own bytes, and none of the first's."""
from rig import Mpi, is_clean, store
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
conclude()

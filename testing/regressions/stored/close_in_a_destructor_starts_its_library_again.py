#!/usr/bin/python3
"""Exit handlers and destructors may write and close. A shared library's destructor closes two files, after the program has exited
with an error. Both must be saved, and the library's constructor must not run again. In the control the status is 0."""
from steps import *

library = compiled(HERE / "closing_library.c", "-shared", "-fPIC", cc="mpicc.mpich")
program = compiled(HERE / "closing_library_user.c", library, cc="mpicc.mpich")
DUE = "started closed closed ", "a*4", "a*4"


def ending(status):
    store, where = Folder(), Path(tempfile.mkdtemp(dir=SCRATCH))
    (where / "first").write_bytes(b"oooo")
    with Launch(store, [program, status, "first", "sheaf:second"], 1, "mpich", cwd=where, SHEAF_PATHS=where) as job:
        require(job.ends(), f"the job did not end: {job.err()[-300:]}")
        return " ".join(re.findall("started|closed", job.out())) + " ", runs((where / "first").read_bytes()), exported(store, "second")


require((found := ending(0)) == DUE, f"the control went wrong: {found}")
found = ending(2)
verdict(found == DUE, f"what the library did, and what the two files have: {found}")

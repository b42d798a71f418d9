#!/usr/bin/python3
"""Promise 50. Some versions of PnetCDF clobber a file by removing its name, so a second hard link and a descriptor keep the previous version.
They must also do so if root gives the file, while that is open, a group which the job's user is not in. It needs root, to play a user."""
from rig import *

OTHER_GROUP = 61003
# Open MPI's launcher makes its folder there.
SCRATCH.chmod(0o1777)
pnetcdf, model = program("ompio", "removing_pnetcdf.c", "-shared", "-fPIC"), program("ompio", "pnetcdf_loser.c", "-lpnetcdf")
own_layer = shutil.copy(layer("openmpi"), SCRATCH)


def after(preload, is_linked):
    """What the close gives, what the file has, and what its old inode has."""
    where, gate = folder(rst=b"o" * 16), folder() / "gate"
    gate.parent.chmod(0o777)
    file = where / "rst"
    give(where, 0o755), give(file, 0o644)
    if is_linked:
        os.link(file, where / "backup")
    with open(file, "rb") as old:
        job = Mpi("ompio", 1, where, [model, "collective", gate], before=as_user(OWNER), LD_PRELOAD=preload)
        reaches(gate)
        os.chown(file, -1, OTHER_GROUP)
        gate.touch()
        return job.wait(100).outcomes("close"), runs(file), old.read(16)


DUE = (["ok"], "l500", b"o" * 16)
require(after(pnetcdf, True) == DUE, "MPI alone does not keep the previous version")
found = {case: after(f"{own_layer}:{pnetcdf}", is_linked) for case, is_linked in [("a second link", True), ("a descriptor", False)]}
verdict(all(it == DUE for it in found.values()), f"the close, the file and its old inode: {found}")

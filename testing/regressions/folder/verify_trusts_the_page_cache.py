#!/usr/bin/python3
"""Promise 10, and the commands. Each file of checkpoint 1 in turn rots on the disk while the kernel still has its pages. `sheaf verify`
must fail, and `sheaf rm --after 1` must leave checkpoint 2, which is the only whole one. In the control nothing rots."""
from cached import *

SIZE = 200_000


def two_checkpoints(top, format):
    folder = Folder(top / new_name(), SHEAF_FORMAT=format)
    for number in 1, 2:
        (SCRATCH / "in").write_bytes(image(SIZE, number))
        require(folder.sheaf("import", SCRATCH / "in", "f").returncode == 0, "an import failed")
    return folder, sorted((folder.dir / "f.sheaf/1").iterdir())


wrong = []
with small_disk() as top:
    for format in "segments", "flat":
        for command in ["verify", "f"], ["rm", "f", "--after", 1]:
            folder, files = two_checkpoints(top, format)
            require(folder.sheaf(*command).returncode == 0, "the control failed")
            # Each has a folder of its own, since a check may leave the cache empty.
            for index in range(len(files)):
                folder, files = two_checkpoints(top, format)
                rot_beneath_the_cache(files[index])
                if folder.sheaf(*command).returncode == 0 or kept(folder, "f") != [1, 2]:
                    wrong.append(f"{command[0]} passes {files[index].name} in {format}")
verdict(not wrong, "; ".join(wrong) or "all rot was found")

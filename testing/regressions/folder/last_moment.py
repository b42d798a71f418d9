"""What the scripts share in which a person takes the name of a flat file just as Sheaf does."""
from concurrent.futures import ThreadPoolExecutor

from trap import *

LOAD, MINE = whole(2 * MiB), b"the only copy of my results\n"
ONTO_IT = "@(rename|link|exchange) * -> f"


def put_mine(folder):
    (folder.dir / "new").write_bytes(MINE)
    (folder.dir / "new").rename(folder.dir / "f")


def edit_it(folder):
    (folder.dir / "f").write_bytes(MINE)


def survives(trap, folder, command, deed=put_mine, afterwards=lambda: None):
    """Whether the person's file is in sight after `command`, which `trap` holds while they do their `deed`."""
    with ThreadPoolExecutor() as pool:
        running = pool.submit(command)
        trap.wait()
        deed(folder)
        trap.go()
        running.result()
    afterwards()
    return any(path.is_file() and path.read_bytes() == MINE for path in folder.dir.iterdir())


def folder_with(*numbers):
    folder = Folder(SHEAF_FORMAT="flat", SHEAF_KEEP="2")
    saves(folder, LOAD, "f", *numbers)
    return folder

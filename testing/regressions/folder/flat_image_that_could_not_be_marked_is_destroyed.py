#!/usr/bin/python3
"""Promise 36. A person keeps the image of checkpoint 2 by `mv`, and a purge takes Sheaf's link to it. He goes back with
`sheaf rm --after 1`, which cannot reach the image to mark it, and later moves the image back. The next save must not destroy it."""
from moved_back import *


def purge(folder):
    next(path for path in (folder.dir / "f.sheaf/2").iterdir() if path.samefile(folder.dir / "mine")).unlink()


require(survives(lambda folder: None), "the control failed")
is_kept = survives(purge) and survives(lambda folder: shutil.rmtree(folder.dir / "f.sheaf/2"))
verdict(is_kept, f"the only copy of checkpoint 2 was {'kept' if is_kept else 'destroyed'}")

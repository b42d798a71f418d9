#!/usr/bin/python3
"""Promise 33: when the folder is full, `sheaf rm` works. A job has long recorded its outcomes in room from the reserve, which another program then took."""
from full import *


def refusal(format):
    with long_full(format) as folder:
        done = folder.sheaf("rm", "f", "--after", 1)
        is_back = kept(folder, "f") == [1] and (format != "flat" or (folder.dir / "f").read_bytes() == image(MiB, 1))
        return (done.returncode or not is_back) and f"{format}: {done.stderr.strip()[-60:]}"


wrong = [it for it in map(refusal, ["segments", "flat"]) if it]
verdict(not wrong, "; ".join(wrong) or "it goes back in both formats")

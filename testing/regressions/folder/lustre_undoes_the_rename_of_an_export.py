#!/usr/bin/python3
"""Promise 137, on Lustre: the metadata server crashes before it has committed an export's rename, and the client's next sync succeeds.
The export must not report success without its file."""
import re
from concurrent.futures import ThreadPoolExecutor

from trap import Folder, MiB, Trap, saves, verdict, whole

folder = Folder()
saves(folder, whole(MiB), "f", 1)
trap = Trap(folder, log=True).on("rename * -> out", "holdafter")
export = ThreadPoolExecutor().submit(folder.sheaf, "export", "f", folder.dir / "out", **trap.env)
trap.wait()
[source] = re.findall(r"rename (\S+) -> out$", (trap.dir / "log").read_text(), re.MULTILINE)
(folder.dir / "out").rename(folder.dir / source)
trap.go()
done = export.result()
verdict(done.returncode != 0 or (folder.dir / "out").exists(), f"the export ended with {done.returncode}: {done.stdout}{done.stderr}")

#!/usr/bin/python3
"""Promise 41. As `rot_that_mpi_io_has_met_counts_towards_keep`, for the other calls that can meet rot. A link that only the
draft has lost is no damage to a checkpoint."""
from steps import *

sys.path.insert(0, str(HERE.parent / "folder"))
from rot import kept, rot

SAVE = ["open a world new sheaf:f", f"write_all a 0+ {MiB} o", "close a"]
REWRITE = SAVE[:1] + ["resize a 0"] + SAVE[1:]
READ = ["open a world read sheaf:f", f"read a 0+ {MiB} => met", "close a"]
CALLS = {
    "an independent read": READ,
    "a read by the aggregators": ["open a world read sheaf:f", "view a 0+ 8 32", f"read_all a 0 {MiB // 2} => met", "close a"],
    "a close": ["open a world old sheaf:f", f"write a {2 * MiB}+ 8 n", "close a => met"],
}
wrong = []


def saved_twice(**settings):
    folder = Folder(SHEAF_KEEP="2", **settings)
    for steps in (SAVE, REWRITE):
        job = take(folder, steps)
        require(not job.failures(), f"a save has failed: {job.err()[-300:]}")
    return folder


def expect(case, folder, due):
    take(folder, REWRITE)
    if kept(folder, "f") != due:
        wrong.append(f"after {case}, save 3 left {kept(folder, 'f')}")


for format in ("segments", "flat"):
    for call, steps in CALLS.items():
        folder = saved_twice(SHEAF_FORMAT=format)
        rot(folder, "f", 2)
        # The rot has changed the flat file too, so that it counts as its user's.
        (folder.dir / "f").unlink(missing_ok=True)
        require(any(take(folder, steps).of("met")), f"{call} in {format} met no damage")
        expect(f"{call} in {format}", folder, [1, 2, 3])

# The smallest object is the manifest, which an open reads.
folder = saved_twice()
manifest = min((folder.dir / "f.sheaf/2").rglob("*-*-*"), key=lambda path: path.stat().st_size)
manifest.write_bytes(bytes(byte ^ 1 for byte in manifest.read_bytes()))
require(any(take(folder, ["open a world read sheaf:f => met"]).of("met")), "the open met no damage")
expect("an open", folder, [1, 2, 3])

folder = saved_twice()
with Steps(folder, READ[:1] + ["pause opened"] + READ[1:]) as job:
    job.reach("opened")
    max(filter(Path.is_file, (folder.dir / ".sheaf/drafts").rglob("*")), key=lambda path: path.stat().st_size).unlink()
    job.go("opened")
    require(any(job.finish().of("met")), "the read did not miss the link")
expect("the loss of a link", folder, [2, 3])
verdict(not wrong, "; ".join(wrong) or "just the rotten checkpoints did not count")

#!/usr/bin/python3
"""A model never starts cold by mistake, through MPI-IO too. All spellings of a name are one file, also for handles that are open
together, and a file that was copied into the folder is not reported as missing."""
from steps import Cluster, Folder, exported, take, verdict

wrong = []


def try_spellings(store, last):
    take(store, ["open a world new sheaf:./r/f", "open b world new sheaf:r//f", "write_all a 0+ 4 a", "write_all b 8+ 4 b",
                 "close a", "close b"])
    job = take(store, [f"open a world read sheaf:{last}", "size a => size", "close a"])
    found = exported(store, "r/f")
    take(store, [f"0: delete sheaf:{last}"])
    if job.failures() or found != "a*8 b*8" or exported(store, "r/f"):
        wrong.append(f"{last}: {job.failures()}, and r/f had {found}")


folder = Folder()
try_spellings(folder, f"{folder.dir}/r/f")
with Cluster(3, 0) as cluster:
    try_spellings(cluster, "r/./f")
    take(cluster, ["open a world new sheaf:kept", "write_all a 0+ 4 a", "close a"] * 5, SHEAF_KEEP="4")
    if [bool(exported(cluster, "kept", "--checkpoint", number)) for number in (1, 2)] != [False, True]:
        wrong.append("SHEAF_KEEP=4 was not heeded")

(folder.dir / "copied").write_bytes(b"restart")
for mode in "read", "old":
    job = take(folder, [f"open a world {mode} sheaf:copied => copied", f"open b world {mode} sheaf:absent => absent"])
    if job.of("copied") in ([0, 0], job.of("absent")) or "sheaf import" not in job.err():
        wrong.append(f"opening a copied file gave {job.of('copied')}, and a missing one {job.of('absent')}")
verdict(not wrong, "; ".join(wrong) or "every spelling reaches the file, and a copied one is named")

#!/usr/bin/python3
"""Promise 3. Checkpoint 1 has rotted beyond what parity covers, and checkpoint 2 is whole. `sheaf rm --after 1` must refuse,
and leave 2. In the control only one server's part has rotted, and the command must succeed."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

SIZE = 8 * MiB
load, first = layout(deal(SIZE, 8192, 2), SIZE), image(SIZE, 1)
samples = {first[at:at + 8] for at in range(0, SIZE, 8)}


def spoil(server):
    """Flips a bit in every 4 KiB of the server's files that is part of checkpoint 1."""
    for path in filter(Path.is_file, (cluster.dir / server["dir"]).rglob("*")):
        with suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
            for at in range(0, min(path.stat().st_size, 4 * SIZE), 4096):
                word = os.pread(file.fileno(), 8, at)
                if word in samples and any(word):
                    os.pwrite(file.fileno(), bytes([word[0] ^ 1]), at)


def go_back(servers):
    """Whether the command succeeds, and which checkpoint an export then gives."""
    with Job(cluster, 2) as job:
        require(all(job.save(load, "f", number).status == OK for number in (1, 2)), "a save failed")
        job.leave()
    # Or maintenance could repair one server's part before the next one's is spoiled.
    for server in servers:
        send(server["pid"], signal.SIGSTOP)
    for server in servers:
        spoil(server)
    for server in servers:
        send(server["pid"], signal.SIGCONT)
    succeeds = cluster.sheaf("rm", "f", "--after", 1).returncode == 0
    out = SCRATCH / f"out-{len(servers)}"
    is_read = cluster.sheaf("export", "f", out).returncode == 0
    return succeeds, [number for number in (1, 2) if is_read and out.read_bytes() == image(SIZE, number)]


with Cluster(4, 1) as cluster:
    require(go_back(cluster.role("server")[:1]) == (True, [1]), "the control failed")
with Cluster(4, 1) as cluster:
    found = go_back(cluster.role("server"))
    require(found != (True, [1]), "checkpoint 1 was not spoiled")
    verdict(found == (False, [2]), f"whether the command succeeded, and what can then be read: {found}")

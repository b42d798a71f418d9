"""Moving the members of an etcd catalog to other addresses."""
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

load = layout(deal(MiB, 65536, 2), MiB)


def move(cluster, *members):
    """Changes the cluster file. The members keep their ports, which are reserved for the cluster, on another host."""
    file = cluster.dir / "cluster.toml"
    tables = re.split(r"(?m)^(?=\[)", file.read_text())
    is_moved = lambda table: any(f'"{member["address"]}"' in table for member in members)
    file.with_suffix(".new").write_text("".join(it.replace("127.0.0.1:", "127.0.0.2:") if is_moved(it) else it for it in tables))
    file.with_suffix(".new").rename(file)


def save(cluster, number):
    with Job(cluster, 2) as job:
        outcome = job.save(load, "f", number) if job.joined.status == OK else job.joined
        job.leave()
    return outcome

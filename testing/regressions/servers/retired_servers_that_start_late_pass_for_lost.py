#!/usr/bin/python3
"""Promise 31. No disk is lost or restored. A server that has missed a save starts with a file that lacks three of the nine servers. Later
those three are retired while they are down, and two others that have missed a save start. None may set anything aside."""
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "outages"))
from by_hand import *

(SCRATCH / "in").write_bytes(image(65536, 1))


def save(name):
    require(eventually(lambda: cluster.sheaf("import", SCRATCH / "in", name).returncode == 0, 60), "an import failed")


def miss_a_save(*numbers):
    cluster.kill("server", *numbers)
    # The second records that the first is durable.
    save(new_name()), save(new_name())


def start(*numbers, file):
    """What the servers make of their objects. Each decides that before it follows the catalog."""
    copy = lambda number: [one.read_bytes() for one in sorted(found_in(cluster.dir, f"data/server-{number}/catalog.[01]"))]
    former = {number: copy(number) for number in numbers}
    cluster.start("server", *numbers, file=file)
    require(eventually(lambda: all(copy(number) != former[number] for number in numbers), 60), "a server does not follow the catalog")
    return "set aside" if found_in(cluster.dir, "data/*/aside.*") else "in order"


with ClusterByHand(servers=9, aggregators=0, flags=["--parity", 1]) as cluster:
    file, old = cluster.dir / "cluster.toml", cluster.dir / "old.toml"
    # So many that some manifest is on the three alone.
    for number in range(50):
        save(f"f{number}")
    old.write_text(re.sub(r"\[\[servers\]\]\nid = [678]\n(.+\n)+", "", file.read_text()))
    require(old.read_text().count("[[servers]]") == 6, "the old file is not as meant")
    miss_a_save(0)
    found = {"with an old file": start(0, file=old)}
    miss_a_save(0, 1)
    cluster.kill("server", 6, 7, 8)
    file.with_suffix(".new").write_text(re.sub('dir = "data/server-[678]"', r"\g<0>\nretired = true", file.read_text()))
    file.with_suffix(".new").rename(file)
    found["beside retired servers"] = start(0, 1, file=file)
verdict(set(found.values()) == {"in order"}, f"the objects of servers that were only away are {found}")

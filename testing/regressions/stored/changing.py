"""Changing the servers as docs/deploy.md says, under a job that has a file open."""
from steps import *

sys.path.insert(0, str(HERE.parent / "outages"))
from by_hand import ClusterByHand


def edit(cluster, change):
    file = cluster.dir / "cluster.toml"
    text = change(file.read_text())
    require(text != file.read_text(), "the edit has changed nothing")
    file.with_suffix(".new").write_text(text)
    file.with_suffix(".new").rename(file)


def logs(cluster):
    return "".join(map(read_or_empty, found_in(cluster.dir, "**/*.log")))


def change_list(cluster, change):
    """Edits the file, and waits until the cluster's own list has followed."""
    before = logs(cluster).count("servers_changed")
    edit(cluster, change)
    require(eventually(lambda: logs(cluster).count("servers_changed") > before, 60), "the list did not change")
    time.sleep(3)


def retiring(*servers):
    return lambda text: re.sub(rf'dir = "data/server-({"|".join(map(str, servers))})"', r"\g<0>\nretired = true", text)


def hang(file):
    """Puts a FIFO in the place of a cluster file, and waits until every open file is due to look at it."""
    os.mkfifo(file.with_suffix(".fifo"))
    file.with_suffix(".fifo").rename(file)
    time.sleep(3)


def until_whole(cluster):
    require(eventually(lambda: cluster.status()["degraded_bytes"] == 0, 90), "the cluster stays degraded")


def has_exposed_writes(cluster):
    return "open for writing" in cluster.status().get("degraded_unknown", "")

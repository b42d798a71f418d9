#!/usr/bin/python3
"""Promises 31 and 2. A server's host dies, and the server is replaced, with an empty folder at another address. The dead host boots
again with its old cluster file, which a job's host has too, or it was only paused. That job's saves must be refused, or survive the loss
of one server. In the control the dead host stays off."""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

SIZE = 16 * MiB
LOAD = layout(deal(SIZE, 65536, 2), SIZE)
client(KIT / "rank.c")


def start_by_hand(old_file):
    return subprocess.Popen([RELEASE / "sheaf", "server", "--id", "3", "--cluster", old_file], stderr=subprocess.DEVNULL)


def replace_at_another_address(cluster, server):
    file, folder = cluster.dir / "cluster.toml", Path(server["dir"]).name
    text = file.read_text().replace(server["address"], server["address"].replace("127.0.0.1", "127.0.0.2"))
    file.with_suffix(".new").write_text(text.replace(f'{folder}"', f'{folder}-new"'))
    file.with_suffix(".new").rename(file)
    cluster.up()


def trial(fate):
    with Cluster(servers=4, aggregators=0) as cluster:
        server, old_file, former = cluster.role("server")[3], cluster.dir / "old.toml", None
        shutil.copy(cluster.dir / "cluster.toml", old_file)
        kill_and_wait(server["pid"])
        try:
            if fate == "paused":
                former = start_by_hand(old_file)
                is_up = lambda: all(process["up"] for process in cluster.status()["processes"])
                require(eventually(is_up, 60), "the server does not start")
                former.send_signal(signal.SIGSTOP)
            replace_at_another_address(cluster, server)
            if fate == "paused":
                former.send_signal(signal.SIGCONT)
            elif fate == "boots":
                former = start_by_hand(old_file)
            if former:
                eventually(lambda: former.poll() is not None, 30)
            with Job(cluster, 2) as reader, Job(cluster, 2, SHEAF_CLUSTER=str(old_file)) as writer:
                saves = [writer.save(LOAD, "f", number).status for number in (1, 2)]
                if saves != [OK, OK]:
                    return ["refused"]
                cluster.destroy(cluster.role("server")[0])
                return [NAMES[reader.read(LOAD, "f", number).status] for number in (1, 2)]
        finally:
            if former:
                former.kill(), former.wait()


with ThreadPoolExecutor() as pool:
    control, *found = pool.map(trial, ("stays off", "boots", "paused"))
require(control == ["OK", "OK"], f"the control gives {control}")
verdict(all(reads in (control, ["refused"]) for reads in found), f"after the loss of one server, reads of the two kept checkpoints give {found}")

#!/usr/bin/python3
"""Promises 31 and 2. A server is replaced at another address. While the new one is down, the old host boots again with its old cluster file,
which a job's host has too. That job's saves must be refused, or survive the loss of one server. In the control the old host stays off."""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

SIZE = 16 * MiB
LOAD = layout(deal(SIZE, 65536, 2), SIZE)
client(KIT / "rank.c")


def trial(returns):
    with Cluster(servers=4, aggregators=0) as cluster:
        file, old_file, server = cluster.dir / "cluster.toml", cluster.dir / "old.toml", cluster.role("server")[3]
        kill_and_wait(server["pid"])
        shutil.copy(file, old_file)
        folder = Path(server["dir"]).name
        text = file.read_text().replace(server["address"], server["address"].replace("127.0.0.1", "127.0.0.2"))
        file.with_suffix(".new").write_text(text.replace(f'{folder}"', f'{folder}-new"'))
        file.with_suffix(".new").rename(file)
        cluster.up()
        kill_and_wait(cluster.role("server")[3]["pid"])
        command = [RELEASE / "sheaf", "server", "--id", "3", "--cluster", old_file] if returns else ["true"]
        former = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        try:
            processes = lambda: json.loads(cluster.sheaf("status", "--json", SHEAF_CLUSTER=str(old_file)).stdout)["processes"]
            eventually(lambda: former.poll() is not None or all(process["up"] for process in processes()), 30)
            with Job(cluster, 2, SHEAF_CLUSTER=str(old_file)) as writer:
                if [writer.save(LOAD, "f", number).status for number in (1, 2)] != [OK, OK]:
                    return ["refused"]
            cluster.destroy(cluster.role("server")[0])
            cluster.up()
            with Job(cluster, 2) as reader:
                return [NAMES[reader.read(LOAD, "f", number).status] for number in (1, 2)]
        finally:
            former.kill(), former.wait()


with ThreadPoolExecutor() as pool:
    control, found = pool.map(trial, (False, True))
require(control == ["OK", "OK"], f"the control gives {control}")
verdict(found in (control, ["refused"]), f"after the loss of one server, reads of the two kept checkpoints give {found}")

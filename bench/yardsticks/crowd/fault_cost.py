#!/usr/bin/env python3
"""Seconds that one fault adds to a save on servers. The last line is the worst of the faults that were named.

Each trial has a fresh cluster with etcd, whose disks all have one rate. It makes two healthy saves, and a third in which the
fault strikes. With the fault still there it saves again, and a job of another size reads the struck checkpoint.
"""
import argparse
import os
import signal
import ssl
import time
import urllib.request
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass

from rig import MB, TABLE, Cluster, Job, drop_packets, load, port

VICTIM = 5


@dataclass
class Trial:
    cluster: Cluster
    job: Job
    etcd_leader: int

    def signal(self, role: str, numbers: Iterable[int], sent: signal.Signals) -> None:
        for number in numbers:
            os.kill(self.cluster.pids[role, number], sent)

    def cut_servers(self, numbers: Iterable[int]) -> None:
        drop_packets([port(self.cluster.config["servers"][number]["address"]) for number in numbers])

    def disturb_etcd(self, percent: int) -> None:
        member = self.cluster.config["catalog"]["members"][self.etcd_leader]
        drop_packets([port(member["address"]), port(member["peer_address"])], percent)

    def second_fault(self) -> None:
        """One server is killed, and another is cut off as soon as the save begins to rebuild."""
        logged = len(self.job.log.read_text())
        self.signal("server", [VICTIM], signal.SIGKILL)
        deadline = time.monotonic() + 60
        while "rebuilding" not in self.job.log.read_text()[logged:]:
            assert time.monotonic() < deadline, "the save has rebuilt nothing"
            time.sleep(0.002)
        self.cut_servers([VICTIM + 1])


def find_etcd_leader(cluster: Cluster) -> int:
    context = ssl.create_default_context(cafile=cluster.dir / "secret/ca.pem")
    context.load_cert_chain(cluster.dir / "secret/cert.pem", cluster.dir / "secret/key.pem")
    context.check_hostname = False
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    for number, member in enumerate(cluster.config["catalog"]["members"]):
        if b"etcd_server_is_leader 1" in opener.open(f"https://{member['address']}/metrics", timeout=5).read():
            return number
    raise AssertionError("etcd has no leader")


def rack() -> range:
    return range(VICTIM, options.servers, options.racks)


def slow_disk(_: Trial) -> None:
    TABLE.devices[VICTIM].bytes_a_second //= 10


def hang_disk(_: Trial) -> None:
    TABLE.devices[VICTIM].stuck = 1


FAULTS: dict[str, Callable[[Trial], None]] = {
    "none": lambda _: None,
    "server-killed": lambda it: it.signal("server", [VICTIM], signal.SIGKILL),
    "server-paused": lambda it: it.signal("server", [VICTIM], signal.SIGSTOP),
    "server-cut": lambda it: it.cut_servers([VICTIM]),
    "disk-slow": slow_disk,
    "disk-hung": hang_disk,
    "rack-killed": lambda it: it.signal("server", rack(), signal.SIGKILL),
    "rack-cut": lambda it: it.cut_servers(rack()),
    "second-fault": Trial.second_fault,
    "three-killed": lambda it: it.signal("server", range(VICTIM, VICTIM + 3), signal.SIGKILL),
    "aggregator-killed": lambda it: it.signal("aggregator", [VICTIM], signal.SIGKILL),
    "aggregator-paused": lambda it: it.signal("aggregator", [VICTIM], signal.SIGSTOP),
    "etcd-killed": lambda it: it.signal("catalog", [it.etcd_leader], signal.SIGKILL),
    "etcd-paused": lambda it: it.signal("catalog", [it.etcd_leader], signal.SIGSTOP),
    "etcd-cut": lambda it: it.disturb_etcd(100),
    "etcd-loses-30": lambda it: it.disturb_etcd(30),
}


def heal(cluster: Cluster) -> None:
    drop_packets([])
    TABLE.devices[VICTIM].stuck = 0
    for pid in filter(None, cluster.pids.values()):
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)


def seconds_added_by(fault: str) -> float:
    size = options.megabytes * MB
    aggregators = options.nodes // 2 if fault.startswith("aggregator") else 0
    racks = options.racks if fault.startswith("rack") else 0
    with Cluster(options.servers, aggregators, "etcd", options.disk * MB, racks) as cluster:
        with Job(cluster, options.nodes) as job:
            job.layout(size)
            healthy = min(job.save("f", number).seconds for number in (1, 2))
            trial = Trial(cluster, job, find_etcd_leader(cluster))
            job.call("fill", 3)
            job.start("write", "f", 3)
            time.sleep(healthy * options.at)
            FAULTS[fault](trial)
            struck = job.finish().seconds
            report = job.report()
            following = job.save("f", 4).seconds
        with Job(cluster, options.nodes * 3 // 4) as reader:
            reader.layout(size, 10851)
            restart = reader.read("f", 3).seconds
        print(f"{fault:18} healthy {healthy:.1f} s, added {struck - healthy:5.2f}, to the next save {following - healthy:5.2f}; "
              f"restart {restart:.1f}; transfer {report['transfer_seconds']:.1f}, sync {report['sync_seconds']:.2f}, "
              f"revoked {report['revoked']:.0f}, rebuilt {report['rebuilt']:.0f}; load {load()}")
        if options.log:
            print(job.log.read_text())
        heal(cluster)
    return struck - healthy


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("faults", nargs="*", default=list(FAULTS), help=f"any of {', '.join(FAULTS)}")
parser.add_argument("--at", type=float, default=0.5, help="when it strikes, as a share of a healthy save")
parser.add_argument("--disk", type=int, default=20, help="MB/s of each server")
parser.add_argument("--log", action="store_true", help="print the job's log")
for name, default in {"repeats": 1, "nodes": 12, "servers": 24, "racks": 12, "megabytes": 1200}.items():
    parser.add_argument(f"--{name}", type=int, default=default)
options = parser.parse_args()
print(f"{max(seconds_added_by(fault) for fault in options.faults for _ in range(options.repeats)):.1f}")

#!/usr/bin/python3
"""Rows 19 and 22: saves go on when one of three catalog members dies.

etcd keeps a NOSPACE alarm under the id of the member that raised it, also once that member is removed, and a restart gives a new id.
Saves must work while that member is down, once it is back, and after a restart of the cluster. In place of 8 GiB of records, the script
raises the alarm through etcd's own call, in the name of a member that has just died. With CONTROL=1 that member lives.
"""
import subprocess

from by_hand import CONTROL
from kit import NAMES, OK, Cluster, Hung, Job, descendants, eventually, kill_and_wait, layout, require, verdict

LOAD = layout([[(0, 1000)]], 1000)


def call(member, method, message=b""):
    """One gRPC call to a member of the script's own cluster."""
    secret, port = cluster.dir / "secret", member["address"].rsplit(":", 1)[1]
    keys = ["--cacert", secret / "ca.pem", "--cert", secret / "cert.pem", "--key", secret / "key.pem"]
    command = ["curl", "-sS", "--http2", "--noproxy", "*", "-m", "20", *keys, "--resolve", f"sheaf:{port}:127.0.0.1",
               "-H", "content-type: application/grpc", "--data-binary", "@-", f"https://sheaf:{port}/etcdserverpb.Maintenance/{method}"]
    return subprocess.run(command, input=b"\0" + len(message).to_bytes(4, "big") + message, capture_output=True).stdout[5:]


def varint(data):
    """The bytes of the number with which `data` begins."""
    return data[:next(at for at, byte in enumerate(data) if byte < 0x80) + 1]


def id_of(member):
    """The second number in the header of its status."""
    header = call(member, "Status")[3:]
    return varint(header[len(varint(header)) + 1:])


def save(number):
    try:
        with Job(cluster, 1, 1, patience=70) as job:
            outcome = job.save(LOAD, "f", number) if job.joined.status == OK else job.joined
    except Hung:
        return "no answer in 70 s"
    return "works" if outcome.status == OK else f"{NAMES[outcome.status]}: {outcome.error}"


def must_save(number, when):
    if (outcome := save(number)) != "works":
        verdict(False, f"a save {when}: {outcome}")


with Cluster(servers=4, aggregators=0, catalog="etcd") as cluster:
    require(save(1) == "works", "the first save")
    first, second, _ = cluster.role("catalog")
    its_id = id_of(first)
    if not CONTROL:
        kill_and_wait(*descendants(first["pid"]))
    raise_no_space = b"\x08\x01\x10" + its_id + b"\x18\x01"
    require(eventually(lambda: its_id in call(second, "Alarm", raise_no_space), 60), "the alarm was not raised")
    must_save(2, "while the member is down")
    cluster.up()
    require(len(cluster.role("catalog")) == 3, "the member did not come back")
    must_save(3, "once all members run")
    require(cluster.sheaf("down", cluster.dir).returncode == 0, "the cluster does not stop")
    cluster.up()
    must_save(4, "after a restart of the cluster")
verdict(True, "all saves succeeded")

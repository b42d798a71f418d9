"""Old and wrong cluster files."""
from rig import *


def without(text, numbers):
    return re.sub(r"\[\[servers\]\]\nid = (\d+)\n(.+\n)+", lambda m: "" if int(m[1]) in numbers else m[0], text)


def renumbered(r):
    """Two retired servers' addresses come back under new numbers. The maintenance server and a host keep the old file."""
    r.create()
    text = r.file.read_text()
    old, job = r.other_file("old", text), Job(r, 3)
    job.write("a", 1), job.leave()
    r.publish(re.sub(r'(dir = "data/server-[89]")', r"\1\nretired = true", text))
    assert eventually(lambda: not list(r.dir.glob("data/server-[89]/*.sealed")), 60)
    r.sheaf("down", r.dir)
    for was, now in (8, 10), (9, 11):
        text = text.replace(f"id = {was}\n", f"id = {now}\n").replace(f"server-{was}", f"server-{now}")
    r.publish(text), r.up()
    job = Job(r, 3)
    job.write("a", 2, mask=7), job.write("b", 1), job.write("scratch", 1), r.remove("scratch", old), r.audit()
    others = [f"server-{i}" for i in (1, 2, 3, 4, 5, 6, 7, 10, 11)]
    r.kill("server-0", *others), r.start("server-0", old), sleep(8)
    for name in others:
        r.start(name)
    sleep(15), Job(r, 2, old).write("c", 1), r.audit()
    r.wipe("server-3"), r.start("server-3")
    took = eventually(lambda: r.status()["degraded_bytes"] == 0, 90)
    r.expect(1, took, f"repaired after {took} s"), r.kill("server-10"), r.audit()


def weaker(r):
    """A job's file says parity 1 and keep 2, on a cluster of parity 2 that keeps 10."""
    r.create(servers=11, parity=2, keep=10)
    old = r.other_file("old", r.file.read_text().replace("parity = 2", "parity = 1").replace("keep = 10", "keep = 2"))
    job = Job(r, 3, old)
    for number in range(1, 12):
        job.write("a", number, 12 * MB, 15 if number % 3 else 5)
    for pair in (0, 1), (3, 9), (5, 10):
        r.kill(*[r.servers[i] for i in pair]), [job.read("a", n) for n in range(1, 12)], r.up()
    r.wipe("catalog-0", "server-0", "server-1"), r.publish(old.read_text()), r.up(), r.recover()
    job.write("a", 12), r.expect(8, r.sheaf("keep")[1] == "10", "keep is still 10"), r.audit()


def moved_catalog(r, then="wait"):
    """The catalog is copied to another address. The original runs on, and one server keeps the old file."""
    r.create()
    text, job = r.file.read_text(), Job(r, 2)
    old = r.other_file("old", text)
    job.write("a", 1), job.leave(), sleep(2), r.sheaf("down", r.dir)
    sh("cp", "-a", r.folder("catalog-0"), r.folder("moved"))
    r.publish(text.replace("127.0.0.1", "127.0.0.2", 1).replace("data/catalog-0", "data/moved"))
    r.start("catalog-0"), r.start("catalog-0", old, "original"), r.start("server-9", old)
    for name in [*r.servers[:9], "aggregator-0", "aggregator-1"]:
        r.start(name)
    sleep(3)
    job = Job(r, 2)
    job.write("a", 2), job.write("b", 1), r.audit()
    if then == "recover":
        r.note(f"recover with the old file: {r.sheaf('recover', file=old)}")
        for number in range(1, 151):
            job.write("c", number, MB)
        job.leave(), r.kill("server-9", "original"), r.start("server-9"), sleep(3)
        return r.recover(), r.audit()
    before = r.stored()
    r.note(f"with the old file, ls says: {r.sheaf('ls', file=old)}")
    took = eventually(lambda: r.stored() < before * 0.7, 75)
    r.note(f"servers held {before} bytes, and after {took} s {r.stored()}")
    r.audit()


def recover_with_short_list(r):
    """`sheaf recover` on a host whose file is from when the cluster had three servers."""
    r.create(parity=2, servers=11)
    old, job = r.other_file("old", without(r.file.read_text(), range(3, 11))), Job(r, 2)
    job.write("a", 1), sleep(2), r.kill("server-0", "server-1")
    job.write("a", 2), job.write("b", 1), job.leave()
    r.wipe("catalog-0", "server-2"), r.up(), sleep(2)
    r.note(f"recover with the old file: {r.sheaf('recover', file=old)}")
    sleep(3), r.recover(), r.audit()

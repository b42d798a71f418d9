"""The catalog is lost, or put back from a backup."""
from rig import *


def storm(r, catalog, parity, seed, seconds=150):
    """Under load: backups, losses and rollbacks, with lost servers and paused ranks."""
    r.create(servers=9 + parity, parity=parity, catalog=catalog, keep=3)
    dice = random.Random(seed)
    r.backup(), r.load()
    while r.now() < seconds:
        sleep(dice.random() * 2)
        if dice.random() < 0.6:
            r.backup(), sleep(dice.choice([0, 0.05, 0.3, 2]))
        ranks = [rank for job in r.jobs if job.usable for rank in job.ranks]
        paused = dice.sample(ranks, min(len(ranks), dice.randrange(3)))
        harmed, harm = dice.sample(r.servers, parity), dice.choice(["wipe", "wipe", "kill", "pause", None])
        aggregator = dice.random() < 0.3
        with r.excusing(UNAVAILABLE):
            for rank in paused:
                rank.send_signal(signal.SIGSTOP)
            r.restore() if dice.random() < 0.6 else r.wipe(*r.members)
            harm in ("wipe", "kill") and getattr(r, harm)(*harmed)
            aggregator and r.kill("aggregator-0")
            r.up()
            harm == "pause" and r.pause(*harmed)
            sleep(dice.choice([0, 0, 1.5]))
            threading.Timer(dice.random() * 3, lambda ranks=paused: [x.send_signal(signal.SIGCONT) for x in ranks]).start()
            r.recover()
            harm == "pause" and r.resume(*harmed)
        whole = eventually(lambda: r.status()["degraded_bytes"] == 0, 90)
        whole or r.expect(1, False, "redundancy did not return in 90 s")
        sleep(3)
    r.unload(), r.audit()
    r.wipe(*r.members, *r.servers[:parity]), r.up(), r.recover(), r.audit()


def each_step(r, catalog, how):
    """The coordinator stops at each step of a save. The catalog and a server are lost meanwhile."""
    r.create(catalog=catalog)
    for i, (step, ending) in enumerate(itertools.product(
            ["Opened", "Written", "Sealed", "Confirmed", "Decided"], ["early", "late", "killed"])):
        job, name = Job(r, 2), f"f{i}"  # Rank 0 is alone on its node, and so is the coordinator.
        job.write(name, 1, 3 * MB), r.backup(), job.write(name, 2, mask=3)
        sprung, root = r.trap(job.ranks[0].pid, step), job.ranks[0]
        with r.excusing(UNAVAILABLE, *[PEER_LOST] * (ending == "killed"), job=job.name):
            call = r.spawn(lambda: job.write(name, 3, mask=6))
            assert eventually(sprung, 20)
            r.restore() if how == "backup" else r.wipe(*r.members)
            r.wipe(r.servers[i % 10]), r.up()
            ending == "late" or (root.send_signal(9 if ending == "killed" else signal.SIGCONT), sleep(0.5))
            r.recover(), root.send_signal(signal.SIGCONT), call.join()
        r.note(f"{step}, {ending}: {statuses(job.last)}")
        job.read(name), job.write(name, 4, mask=1), job.leave()
        assert eventually(lambda: r.status()["degraded_bytes"] == 0, 60)
    r.audit()


def one_commit_old(r, catalog):
    r.create(catalog=catalog)
    job = Job(r, 4)
    job.write("a", 1), job.write("gone", 1), job.write("a", 2, mask=5), r.backup()
    r.remove("gone"), job.write("a", 3, mask=2), r.restore(), r.wipe("server-0"), r.up(), sleep(3)
    r.expect(8, "ROLLED BACK" in r.sheaf("ls")[1], "ls says that the catalog was rolled back")
    r.recover(), job.write("a", 4, mask=8), r.audit()


def outvoted(r, servers, then="join"):
    """One server is down during a save. Then the catalog is put back, and one server loses its disk.
    Those two servers start first. Every server answers the recovery."""
    r.create(servers=servers)
    job, stale = Job(r, 2), [r.servers[0], r.servers[-1]]
    job.write("a", 1, 4 * MB), job.leave(), sleep(2)
    r.kill(stale[1]), r.backup()
    job = Job(r, 2)
    job.write("a", 2), job.write("b", 1, 4 * MB), job.leave()
    r.kill(*r.servers), r.restore(), r.wipe(stale[0])
    r.start("catalog-0"), r.start(stale[0]), r.start(stale[1]), sleep(2)
    with r.excusing(UNAVAILABLE):
        for _ in range(5):
            Job(r, 1).leave()
        then == "save" and Job(r, 1).write("c", 1, MB)
    sleep(1.5)
    for name in r.servers[1:-1]:
        r.start(name)
    sleep(2), r.recover(), r.audit()


def outvoted_under_load(r, servers, rounds=8):
    """The same two faults under running jobs, with no other server ever stopped."""
    r.create(servers=servers)
    r.load(size=MB)
    for _ in range(rounds):
        sleep(1), r.backup(), r.kill(r.servers[-1]), r.backup(), sleep(1.5)
        with r.excusing(UNAVAILABLE):
            r.restore(), r.wipe("server-0"), r.up(), sleep(1), r.recover()
        assert eventually(lambda: r.status()["degraded_bytes"] == 0, 60)
    r.unload(), r.audit()


def joining(r):
    """The catalog is lost and recovered after rank 0 has started, and before rank 1 has."""
    r.create()
    Job(r, 1).write("a", 1, MB)
    with r.excusing(UNAVAILABLE):
        Job(r, 2, between=lambda: (sleep(1), r.wipe("catalog-0"), r.up(), r.recover())).read("a")


def joined_without_servers(r):
    """A job joins while the servers restart, and then the catalog is put back."""
    r.create()
    Job(r, 1).write("a", 1, MB), r.kill(*r.servers), r.backup()
    with r.excusing(UNAVAILABLE, PEER_LOST):
        job = Job(r, 2)
        r.restore(), r.up(), r.recover(), job.read("a")


def interrupted_recovery(r, catalog):
    """Recoveries that are killed part way, and three at once."""
    r.create(catalog=catalog)
    r.backup(), r.load(size=MB)
    for i in range(8):
        sleep(1)
        with r.excusing(UNAVAILABLE):
            r.restore() if i % 2 else r.wipe(*r.members)
            r.up(), r.sheaf("recover", limit=0.02 + 0.012 * i)
            for thread in [r.spawn(r.sheaf, "recover") for _ in range(3)]:
                thread.join()
            r.recover()
    r.unload(), r.audit()


def etcd_after_hiccup(r, restart="no"):
    """Each etcd member is paused for a moment while a job saves. Much later, etcd is lost."""
    r.create(catalog="etcd")
    job = Job(r, 2, limit=60)
    job.write("a", 1, MB), r.load(size=MB)
    for name in r.members * 2:
        r.pause(name), sleep(2), r.resume(name), sleep(1)
    r.unload(), job.write("a", 2), sleep(2)
    r.wipe(*r.members), r.up(), sleep(2)
    if restart != "no":
        r.kill(*r.servers), r.up()
    r.recover(limit=150), job.write("a", 3), r.audit()

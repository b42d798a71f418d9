"""Questions that the fixes raised."""
from disks import fill, on_own_disks
from rig import *


def trimmed_copy(r, disks="full", jobs=2000):
    """A read is decided and its coordinator dies. One survivor asks the catalog at once, and the
    other, which was paused, after a recovery. With `roomy` disks nothing is trimmed."""
    names = [f"server-{i}" for i in range(3)]
    on_own_disks(r, names, "tmpfs", 80, servers=3)
    job = Job(r, 3, limit=300, SHEAF_SILENCE="600")
    job.write("a", 1, MB), sleep(2)
    for name in names * (disks == "full"):
        fill(r.folder(name) / "filler")
    traps = {rank: r.trap(rank.pid, "Decided") for rank in job.ranks}
    call = r.spawn(job.read, "a")
    assert eventually(lambda: any(sprung() for sprung in traps.values()), 20)
    root = next(rank for rank, sprung in traps.items() if sprung())
    for path in r.traps.iterdir():
        path.unlink()
    job.ranks[1].send_signal(signal.SIGSTOP), sleep(0.3), root.kill()
    t0 = r.now()

    def crash(count):
        for _ in range(count):
            other = Job(r, 1)
            other.write("a", 1), other.ranks[0].kill(), other.leave(), other.ranks[0].stdout.close()

    with r.excusing(CONFLICT):
        for thread in [r.spawn(crash, jobs // 4) for _ in range(4)]:
            thread.join()
    trimmed = sum("leaves out some jobs" in log.read_text() for log in r.dir.glob("log/server-*.log"))
    r.expect("setup", bool(trimmed) == (disks == "full"), f"{trimmed} servers trimmed their copies")
    sleep(1), r.wipe("catalog-0"), r.up(), r.recover()
    r.note(f"rank 1 was paused for {r.now() - t0:.0f} s")
    job.ranks[1].send_signal(signal.SIGCONT), call.join()
    r.note(f"the read gave {[rank['status'] for rank in job.last['ranks']]}"), r.audit()


def waiting_save(r):
    """As `outvoted 10 save`, but the other servers start while the save waits, and its answer is recorded."""
    r.create()
    job, stale = Job(r, 2), [r.servers[0], r.servers[-1]]
    job.write("a", 1, 4 * MB), job.leave(), sleep(2)
    r.kill(stale[1]), r.backup()
    job = Job(r, 2)
    job.write("a", 2), job.write("b", 1, 4 * MB), job.leave()
    r.kill(*r.servers), r.restore(), r.wipe(stale[0])
    r.start("catalog-0"), r.start(stale[0]), r.start(stale[1]), sleep(2)
    with r.excusing(UNAVAILABLE, PEER_LOST):
        job = Job(r, 2)
        call = r.spawn(job.write, "c", 1, MB)
        sleep(15)
        for name in r.servers[1:-1]:
            r.start(name)
        sleep(2), r.recover(), call.join()
    r.note(f"the save gave {statuses(job.last)} after {job.took:.0f} s"), r.audit()


def moved_catalog_later(r, then="wait"):
    """As `moved_catalog`, but the saves are made before the server with the old file starts."""
    r.create()
    text, job = r.file.read_text(), Job(r, 2)
    old = r.other_file("old", text)
    job.write("a", 1), job.leave(), sleep(2), r.sheaf("down", r.dir)
    sh("cp", "-a", r.folder("catalog-0"), r.folder("moved"))
    r.publish(text.replace("127.0.0.1", "127.0.0.2", 1).replace("data/catalog-0", "data/moved"))
    r.start("catalog-0"), r.start("catalog-0", old, "original")
    for name in [*r.servers[:9], "aggregator-0", "aggregator-1"]:
        r.start(name)
    sleep(3)
    job = Job(r, 2)
    job.write("a", 2), job.write("b", 1), r.start("server-9", old)
    if then == "recover":
        sleep(5), r.note(f"recover with the old file: {r.sheaf('recover', file=old)}")
        job.leave(), r.kill("server-9", "original"), r.start("server-9"), sleep(3)
        return r.recover(), r.audit()
    before = r.stored()
    sleep(100), r.note(f"servers held {before} bytes, and after 100 s {r.stored()}"), r.audit()

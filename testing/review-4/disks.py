"""Disks that hang (a frozen ext4 on a loop device) and disks that fill (a tmpfs)."""
from rig import *


def on_own_disks(r, names, kind, megabytes, **shape):
    r.create(**shape), r.sheaf("down", r.dir)
    for name in names:
        r.folder(name).rename(r.top / "aside"), r.mount(r.folder(name), kind, megabytes)
        sh("cp", "-a", f"{r.top}/aside/.", r.folder(name)), shutil.rmtree(r.top / "aside")
    r.up()


def maintenance_server(r):
    logs = [(line[:30], log.stem) for log in r.dir.glob("log/server-*.log")
            for line in log.read_text().splitlines() if "now the maintenance server" in line]
    return max(logs)[1]


def frozen(r, servers, parity):
    """One disk freezes at each step of a save, alone and with another server dead. Then under load."""
    on_own_disks(r, ["server-0"], "ext4", 200, servers=servers, parity=parity)
    disk, job, number = r.folder("server-0"), Job(r, 2), itertools.count(2)
    job.write("a", 1, 10 * MB)
    for dead, step in itertools.product([[], ["server-1"]][:1 + (servers > 3)], ["Opened", "Written", "Sealed", "Confirmed"]):
        r.kill(*dead)
        sprung = r.trap(job.ranks[0].pid, step)
        call = r.spawn(lambda: job.write("a", next(number), mask=15 if dead and parity == 1 else 7))
        assert eventually(sprung, 30)
        (r.traps / f"{job.ranks[0].pid}.{step}.sprung").unlink()
        r.freeze(disk), job.ranks[0].send_signal(signal.SIGCONT), call.join()
        reader = Job(r, 2)
        reader.read("a"), reader.leave()
        r.expect(7, max(job.took, reader.took) < 30, f"{step}, dead {dead}: save {job.took:.1f} s, restart {reader.took:.1f} s")
        r.freeze(disk, "-u"), r.up(), sleep(2), job.write("a", next(number)), job.write("a", next(number))
    r.load(size=2 * MB), sleep(2), r.freeze(disk), sleep(25)
    shown = [p["id"] for p in r.status()["processes"] if p["disk_hung"]]
    r.expect(7, shown == [0], f"status shows hung disks {shown}")
    with r.excusing(UNAVAILABLE):
        r.wipe("catalog-0"), r.up(), r.recover()
    sleep(8), r.unload(), r.freeze(disk, "-u"), r.audit()


def frozen_keeper(r):
    """The maintenance server's own disk freezes. Reclaiming must go on everywhere else."""
    on_own_disks(r, ["server-0"], "ext4", 200)
    r.kill(*r.servers[1:]), sleep(9), r.up()
    job = Job(r, 3)
    job.write("a", 1, 10 * MB), r.note(f"the maintenance server is {maintenance_server(r)}"), r.freeze(r.folder("server-0"))
    for number in range(2, 20):
        job.write("a", number)
    took = eventually(lambda: r.stored() < 36 * MB, 60)
    r.expect(7, took, f"{r.stored() // MB} MB held for 20 after {took} s")
    took = eventually(lambda: r.status()["degraded_bytes"] == 0, 70)
    r.expect(1, took, f"full redundancy after {took} s"), r.remove("a"), r.audit()


def frozen_member(r):
    """Each etcd member's disk freezes in turn, under load."""
    on_own_disks(r, [f"catalog-{i}" for i in range(3)], "ext4", 300, catalog="etcd")
    r.load(size=MB)
    for name in r.members:
        sleep(3), r.freeze(r.folder(name))
        t0 = r.now()
        sleep(30)
        saves = [e["t1"] - e["t0"] for e in list(r.events) if e["op"] == "W" and e["t1"] > t0 + 10]
        r.expect(7, saves, f"{name} frozen: {len(saves)} saves ended in its last 20 s, the longest in {max(saves, default=0):.1f} s")
        r.freeze(r.folder(name), "-u")
    r.unload(), r.audit()


def fill(path):
    subprocess.run(["dd", "if=/dev/zero", f"of={path}", "bs=4k"], capture_output=True)


def full(r):
    """A whole cluster on one small disk, filled first by checkpoints and then by another program."""
    r.mount(r.dir, "tmpfs", 150), r.create()
    job, number = Job(r, 3), 0
    with r.excusing(NO_SPACE):
        while job.write(f"f{number}", 1) == OK:
            number += 1
    r.expect(7, statuses(job.last) == {NO_SPACE}, f"save {number} gave {statuses(job.last)} in {job.took:.1f} s")
    r.audit(), fill(r.dir / "filler")
    with r.excusing(NO_SPACE):
        job.write("f0", 2)
    r.kill("catalog-0", "server-0", "server-1"), r.up(), r.audit(), fill(r.dir / "filler-2")
    for name in "f0", "f1", "f2":
        r.remove(name)
    job.write("new", 1), r.audit()


def full_with_crashed_jobs(r, jobs):
    """Every server's disk is filled by another program. Jobs are refused, and end without leaving."""
    names = [f"server-{i}" for i in range(3)]
    on_own_disks(r, names, "tmpfs", 80, servers=3)
    job = Job(r, 2)
    job.write("a", 1, 10 * MB)
    wanted = r.stored()
    job.write("b", 1, 20 * MB), job.leave()
    for name in names:
        fill(r.folder(name) / "filler")

    def crash(count):
        for _ in range(count):
            job = Job(r, 1)
            job.write("a", 1), job.ranks[0].kill(), job.leave(), job.ranks[0].stdout.close()

    with r.excusing(CONFLICT):
        for thread in [r.spawn(crash, jobs // 4) for _ in range(4)]:
            thread.join()
    t0, (code, text) = r.now(), r.sheaf("rm", "b")
    r.expect(7, code == 0, f"rm on full disks: {code} {text}")
    r.record("rm", file="b", t0=t0, t1=r.now())
    took = eventually(lambda: r.stored() <= wanted, 70)
    r.expect(7, took, f"{r.stored() // MB} MB held for {wanted // MB} after {took} s"), r.audit()


def one_full(r):
    """One server of ten has a full disk, under load, and the catalog is then lost."""
    on_own_disks(r, ["server-0"], "tmpfs", 30)
    r.load(size=2 * MB), sleep(3), fill(r.folder("server-0") / "filler"), sleep(20)
    with r.excusing(UNAVAILABLE):
        r.wipe("catalog-0", "server-5"), r.up(), r.recover()
    sleep(8), r.unload(), r.audit()


def tight(r):
    """12% more room than the guide asks for, and saves as fast as every half second."""
    r.mount(r.dir, "tmpfs", int(3 * 1.125 * 64 * 1.12 * 64 / 63) + 10 + 4), r.create()
    job, longest = Job(r, 4), 0
    for number in range(1, 61):
        job.write("a", number, 64 * MB), sleep(0.5 if number < 30 else 0)
    r.audit()

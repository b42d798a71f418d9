"""Stopped ranks, many files, MPI-IO, and the checker's own test."""
import copy

from rig import *


def stopped_ranks(r):
    """Jobs with one stopped rank each, beside a job that must not be held up."""
    r.create(aggregators=2)
    bystander, number = Job(r, 4), itertools.count(1)
    bystander.write("own", next(number), 16 * MB)
    r.note(f"alone: {bystander.took:.2f} s")
    for count, rank, op, step in [(2, 2, "W", "RankCopying"), (6, 3, "W", "RankCopying"), (4, 0, "W", "RankCopying"),
                                  (4, 1, "R", "RankCopying"), (4, 2, "R", "RankCopying"), (4, 0, "W", "Written")]:
        jobs = [Job(r, 4) for _ in range(count)]
        for job in jobs * (op == "R"):
            job.write(job.name, 1, 64 * MB)
        traps = [r.trap(job.ranks[rank].pid, step) for job in jobs]
        began = time.time()
        calls = [r.spawn(job.write, job.name, 1, 64 * MB) if op == "W" else r.spawn(job.read, job.name) for job in jobs]
        eventually(lambda: all(sprung() for sprung in traps), 1)
        times = []
        while time.time() < began + 15:
            bystander.write("own", next(number)), times.append(bystander.took)
            bystander.read("own"), times.append(bystander.took), sleep(0.5)
        r.expect(7, max(times) < 8, f"{sum(t() for t in traps)} jobs, rank {rank} stopped at {op} {step}: worst {max(times):.2f} s")
        for path in r.traps.iterdir():
            path.unlink()
        for job, call in zip(jobs, calls):
            job.ranks[rank].send_signal(signal.SIGCONT)
        for job, call in zip(jobs, calls):
            call.join(), job.read(job.name), job.leave(), r.remove(job.name)


def dead_ranks(r):
    """A rank is killed, or stopped for good, while a server is paused: one outcome within 30 s."""
    r.create()
    r.load(size=MB), r.pause("server-4")

    def lose(rank, step, action):
        job = Job(r, 4)
        sprung = r.trap(job.ranks[rank].pid, step, action)
        with r.excusing(PEER_LOST, job=job.name):
            stopped = job.ranks[rank]
            job.collect = lambda op, t0, **fields: (job.ranks.remove(stopped), Job.collect(job, op, t0, **fields))
            call = r.spawn(job.write, job.name, 1, 4 * MB)
            eventually(sprung, 30)
            t0 = r.now()
            call.join(), stopped.kill()
        r.expect(7, r.now() - t0 < 30, f"{action} rank {rank} at {step}: {statuses(job.last)} after {r.now() - t0:.1f} s")

    cases = [(0, "Written"), (0, "Confirmed"), (0, "Decided"), (1, "RankCopying"), (2, "RankCopying")]
    for thread in [r.spawn(lose, *case, action) for case in cases for action in ("kill", "stop")]:
        thread.join()
    r.resume("server-4"), r.unload(), r.audit()


def many_files(r, catalog, count=8000, name_length=8):
    r.mount(r.dir / "data", "tmpfs", 2000), r.create(catalog=catalog)
    names = [str(i).rjust(name_length, "x") for i in range(count)]

    def save(names):
        job = Job(r, 1)
        for name in names:
            job.write(name, 1, 4 * BLOCK)
        job.leave()

    for thread in [r.spawn(save, names[i::8]) for i in range(8)]:
        thread.join()
    r.note(f"saved in {r.now():.0f} s"), sleep(5)
    ticks = lambda: sum(sum(map(int, Path(f"/proc/{r.pid(p)}/stat").read_text().split()[13:15])) for p in r.servers + r.members)
    job, before, t0 = Job(r, 1), ticks(), r.now()
    for number in range(1, 21):
        job.write("steady", number, MB), sleep(1)
    cores = (ticks() - before) / 100 / (r.now() - t0)
    t0, status = r.now(), r.status()
    peak = max(p["peak_memory"] or 0 for p in status["processes"] if p["role"] == "server")
    r.expect(6, peak < 512e6, f"a save a second costs {cores:.2f} cores; status {r.now() - t0:.1f} s; largest server {peak / 1e6:.0f} MB")
    r.wipe(*r.members, "server-0"), r.up(), r.recover()
    job.write("steady", 21)
    for name in names[::20]:
        job.read(name)
    took = eventually(lambda: sleep(2) or r.status()["degraded_bytes"] == 0, 120)
    r.expect(1, took, f"full redundancy after {took} s")


def mpi(r):
    """PnetCDF beside a local file, a close from an exit handler, and files left open."""
    r.create()
    sh("mpicc.openmpi", HERE / "mpi.c", "-lpnetcdf", "-o", r.top / "mpi")

    def run(mode, fill):
        done = subprocess.run(["mpiexec.openmpi", "--allow-run-as-root", "--oversubscribe", "-n", "2", "env",
                               f"LD_PRELOAD={BUILD}/libsheaf_mpiio_openmpi.so", "./mpi", mode, fill],
                              cwd=r.top, env=r.env, capture_output=True, text=True, timeout=90)
        r.sheaf("export", "out.nc", out := r.top / f"export-{mode}-{fill}")
        return done.returncode, out.read_bytes() if out.exists() else None, done.stdout + done.stderr

    (local := r.top / "out.nc").write_text("precious")
    for _ in range(2):
        code, image, _ = run("clobber", "a")
        r.expect(4, not code and image[:3] == b"CDF" and local.read_text() == "precious", "NC_CLOBBER spares the local file")
    for mode, fill, wanted in ("atexit", "b", b"b"), ("synced", "c", b"c"), ("unsynced", "d", b"c"), ("one_unsynced", "e", b"c"):
        code, image, said = run(mode, fill)
        r.expect(1, not code and image == wanted * 8192 and bool(said) == ("unsynced" in mode), f"{mode}: exit {code}, {said.strip()[:160]!r}")

    def lose_catalog():
        eventually((r.top / "written").exists, 30), sleep(1)
        r.wipe("catalog-0", "server-0"), r.up(), r.recover(), (r.top / "go").touch()

    r.spawn(lose_catalog)
    code, image, said = run("wait", "f")
    r.expect(8, said[:2] == "11" and image == b"c" * 8192, f"open during a recovery: {said.strip()[:160]!r}")


def formats(r):
    """A folder with an older stamp is refused, and left as it is."""
    r.create(servers=3)
    Job(r, 1).write("a", 1, MB), r.sheaf("down", r.dir)
    stamp = r.folder("catalog-0") / "stamp"
    stamp.write_text((right := stamp.read_text()).replace("format 3", "format 2"))
    code, text = r.sheaf("up", r.dir)
    r.expect(8, code and "format 2" in text, f"refused: {text[-260:]}")
    stamp.write_text(right), r.up(), r.audit()


def doctored(r):
    """Each change to a clean record must be caught."""
    r.create(servers=3)
    job = Job(r, 2)
    job.write("a", 1, MB), job.write("a", 2, mask=1), job.read("a"), r.remove("a"), job.read("a")
    _, save, read, gone = [i for i, e in enumerate(r.events) if e["op"] in "WR"]
    clean, first = copy.deepcopy(r.events), r.events[save - 1]["seed"]
    for what, index, ranks, change in [
        ("ranks disagree", save, 1, {"status": UNAVAILABLE}), ("a failed save is visible", save, 2, {"status": CONFLICT}),
        ("a stale checkpoint", read, 2, {"number": 1, "seeds": [first] * 4}), ("a wrong byte", read, 1, {"seeds": [-1] + [first] * 3}),
        ("inherited bytes lost", read, 2, {"seeds": [first + 1, 0, 0, 0]}), ("a lost checkpoint", read, 2, {"status": NOT_COMMITTED}),
        ("a removed file is back", gone, 2, clean[read]["ranks"][0]), ("a hang", read, 1, {"status": HUNG}),
        ("a refusal with no cause", read, 2, {"status": UNAVAILABLE}), ("a touched buffer", read, 1, {"touched": 1}),
    ]:
        events = copy.deepcopy(clean)
        for rank in events[index]["ranks"][:ranks]:
            rank.update(change)
        r.expect("checker", check(events), f"{what}: {check(events)[-1:]}"[:130])

"""Random sessions whose every result the guides fix, and the faults that go with them."""
import random, zlib
from signal import SIGCONT, SIGKILL, SIGSTOP

from jobs import Job, eventually, sleep
from judge import POOL, STAMP, WHOLE, hull


class Failed(Exception):
    pass


class Session:
    """Makes only reads and writes whose order is promised: it first publishes what they would meet."""

    def __init__(self, job, file, rng, extent, writes=True):
        self.job, self.rng, self.extent, self.writes, self.ranks = job, rng, extent, writes, range(job.size)
        self.fields, self.views = dict(session=next(job.site.seeds), file=file), [WHOLE] * job.size
        # (rank, start, end, whether it was a blocking collective call) of each write that others may not see yet.
        self.unseen, self.known_size = [], 0

    def do(self, call, ranks=None, **fields):
        if self.job.each(call, ranks, **self.fields, **fields) != {"OK"}:
            raise Failed

    def publish(self):
        way = self.rng.choice("bbbhsr")
        if way == "h":
            # Each half's barrier publishes its writes, and the second round comes after all of those.
            self.do(["barrier", 0, "-", 1]), self.do(["barrier", 0, "-", 1])
        else:
            self.do({"b": ["barrier"], "s": ["sync"], "r": ["read", 0, "all", 0, 0]}[way])
        self.known_size, self.unseen = max([self.known_size] + [end for _, _, end, _ in self.unseen]), []

    def clear_way(self, accesses, reads, ordered=False):
        for rank, (at, length) in accesses.items():
            start, end = hull(self.views[rank], at, length)
            if any(other != rank and ((s < end and start < e and (reads or not (ordered or together))) or (reads and end > self.known_size))
                   for other, s, e, together in self.unseen):
                return self.publish()

    def accesses(self, ranks):
        """Accesses of which no two overlap."""
        rng, (_, block, stride) = self.rng, self.views[0]
        room = self.extent * block // stride if block else self.extent // len(ranks)
        most = min(room, rng.choice([40, 3000, 3000, 70_000, 300_000, 1_500_000, 20_000_000]), (block or 1 << 30) * 20_000)
        # Most accesses are near the start, so that they meet.
        at = rng.randrange(rng.choice([1 + min(room - most, 8000), 1 + min(room - most, 400_000), 1 + room - most]))
        lengths = {rank: rng.choice([0, most, most, rng.randint(1, most)]) for rank in ranks}
        return {rank: (at + (0 if block else most * place), lengths[rank]) for place, rank in enumerate(rng.sample(ranks, len(ranks)))}

    def transfer(self, verb, how, ranks):
        accesses = self.accesses(ranks)
        if not (verb == "read" and how == "all"):
            self.clear_way(accesses, verb == "read", how == "all")
        try:
            self.do(lambda rank: [verb, 0, how, *accesses.get(rank, (0, 0)), self.rng.randrange(len(POOL) // 2)], ranks)
        finally:
            if how == "start" and not self.job.is_dead:
                self.rng.random() < 0.3 and self.do(["barrier"])
                self.do(["wait"])
        if verb == "write":
            self.unseen += [(rank, *hull(self.views[rank], *accesses[rank]), how == "all") for rank in ranks]

    def set_view(self, block):
        stride, start = block * self.job.size + self.rng.choice([0, 0, 5, block]), self.rng.randrange(3000)
        places = self.rng.sample(self.ranks, self.job.size)
        self.views = [(start + block * place, block, stride) if block else WHOLE for place in places]
        self.do(lambda rank: ["view", 0, "-", *self.views[rank]])

    def step(self):
        rng, roll = self.rng, self.rng.random()
        verb = "write" if self.writes and rng.random() < 0.7 else "read"
        if roll < 0.8:
            how = rng.choice(["at", "at", "all", "all", "start"])
            self.transfer(verb, how, rng.sample(self.ranks, rng.choice([1, 1, self.job.size])) if how == "at" else list(self.ranks))
        elif roll < 0.9:
            self.set_view(rng.choice([0, 0, 0, 0, 3, 8, 200, 8200, 100_000]))
        elif roll < 0.93 and self.writes:
            size = rng.choice([0, rng.randrange(9000), rng.randrange(self.extent), rng.randrange(self.extent), 1 << 20])
            self.do(["resize", 0, "-", size])
            self.unseen, self.known_size = [], size
        else:
            self.writes and self.publish()
            self.do(["size"])

    def run(self, steps, name=None, before_close=lambda: None, finalizes=False):
        job, rng, ending = self.job, self.rng, {}
        if job.each(["open", 0, name or job.site.name(self.fields["file"]), int(self.writes)], only_reads=not self.writes, **self.fields) != {"OK"}:
            return False
        try:
            self.do(["read", 0, "at", 0, STAMP], [0], finds_base=True), self.do(["size"])
            self.known_size = job.last[0][1]
            for _ in range(steps):
                self.step()
            if self.writes:
                seed = rng.randrange(len(POOL) // 2)
                self.views[0] == WHOLE or self.set_view(0)
                self.clear_way({1: (0, STAMP)}, False)
                self.do(["write", 0, "at", 0, STAMP, seed], [1], stamp=zlib.crc32(POOL[seed:seed + STAMP]))
            if finalizes:
                ending = {"is_synced": rng.random() < 0.5}
                ending["is_synced"] and self.do(["sync"])
            before_close()
        except Failed:
            ending = {}
        outcome = job.is_dead or job.each(["finalize" if ending else "close"], **ending, **self.fields)
        ending and job.end()
        return outcome == {"OK"}


def start_load(site, files, seed, extent=24 << 20, size=4, steps=30, reader=True, finalizes=False):
    """A job that writes each of `files`, one that reads, and other programs that look. Gives the list of live jobs."""
    def work(slot, file, writes):
        rng = random.Random(f"{seed} {slot}")
        while not site.stop:
            if not live[slot] or live[slot].is_dead:
                live[slot] and live[slot].end()
                live[slot] = Job(site, size)
            session = Session(live[slot], file or rng.choice(files), rng, rng.choice([extent // 8, extent]), writes)
            session.run(rng.choice([1, steps // 4, steps, 3 * steps]), finalizes=finalizes and writes and rng.random() < 0.05) or sleep(0.2)
        live[slot].finish()

    def watch(rng):
        while not site.stop:
            site.look(rng.choice(files), exported=rng.random() < 0.2), sleep(0.2)

    site.stop, roles = False, [(file, True) for file in files] + [(None, False)] * reader
    live = [None] * len(roles)
    site.loaders = [site.spawn(work, slot, *role) for slot, role in enumerate(roles)] + [site.spawn(watch, random.Random(seed))]
    return live


def harm_jobs(site, live, rng, until, pauses=(0.3, 1.5, 3)):
    """Kills or pauses a rank, rank 0 or a whole job. Most of the faults are aimed at a close."""
    while site.now() < until:
        sleep(rng.random() * 2)
        if not (job := rng.choice(live)) or job.is_dead:
            continue
        aim, deadline = rng.choice(["close", "close", "close", "open", "sync", "write"]), site.now() + 3
        while job.doing != aim and site.now() < deadline:
            sleep(0.001)
        sleep(rng.random() * rng.choice([0.002, 0.02, 0.1]))
        ranks = rng.choice([None, [0], [0], [rng.randrange(1, job.size)]])
        if rng.random() < 0.5:
            job.fault(SIGKILL, ranks)
        else:
            job.fault(SIGSTOP, ranks), sleep(rng.choice(pauses)), job.signal(SIGCONT)


def harm_servers(site, rng, until):
    """One at a time, and the next only when all is repaired."""
    while site.now() < until:
        sleep(rng.random() * 4)
        name = rng.choice(site.servers * 2 + site.members + ["aggregator-0", "aggregator-1"] * (site.kind == "cluster"))
        harm = rng.choice([site.pause, site.kill, site.wipe][:3 if name in site.servers else 2])
        harm(name), sleep(rng.choice([0.2, 3, 12]) if name not in site.members else 2)
        site.resume(name) if harm == site.pause else site.up()
        sleep(12 * (harm == site.wipe))
        eventually(lambda: site.status()["degraded_bytes"] == 0, 30)


def audit(site, files):
    """Ends the load. Then a new job must be able to write, and all must survive the loss of a server."""
    site.unload()
    job = Job(site)
    for file in set(files):
        site.look(file, exported=True)
        site.expect("progress", Session(job, file, random.Random(0), 1 << 20).run(2), f"a new job writes {file}")
    job.finish()
    site.has_servers and site.wipe(site.servers[0])
    for file in set(files):
        site.look(file), site.look(file, exported=True)
        if site.kind in ("flat", "segments"):
            site.expect("mixed", (done := site.command("verify", file)).returncode == 0, f"verify {file}: {done.stderr[:200]}")
    if site.kind in ("path", "flat"):
        left = [str(path.relative_to(site.data)) for path in site.data.glob("**/.sheaf-open.*/*")]
        site.expect("space", not left, f"drafts that are left after a close: {left}")

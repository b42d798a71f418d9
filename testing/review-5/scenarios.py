"""Each function is a scenario for run.py. `kind` is that of a `Site`."""
import copy, json, random

import judge
from load import *
from probes import *


def calm(site, kind, seed=1, seconds=40, mpi="openmpi", size=4, megabytes=24):
    """No faults, so no call may fail. Some files are left open at MPI_Finalize."""
    site.prepare(kind, mpi=mpi)
    start_load(site, ["a"], seed, megabytes << 20, size, reader=size < 9, finalizes=size < 9), sleep(seconds)
    audit(site, ["a"])


def threads(site, kind, seed=1):
    """The same at MPI_THREAD_MULTIPLE, where each rank publishes by itself at a barrier."""
    site.env["REVIEW_THREADS"] = "1"
    calm(site, kind, seed, 60, megabytes=8)


class TinyPieces(Session):
    """Some calls have so many runs, with no gaps, that the ranks exchange them."""

    def step(self):
        if self.rng.random() < 0.75:
            return super().step()
        at, verb = self.rng.randrange(300_000), self.rng.choice(["write", "write", "read"])
        self.views = [(77 + 4 * rank, 4, 4 * self.job.size) for rank in self.ranks]
        self.do(lambda rank: ["view", 0, "-", *self.views[rank]])
        self.do(lambda rank: [verb, 0, "all", at, 560_000, self.rng.randrange(MB)])
        self.unseen += [(rank, *judge.hull(self.views[rank], at, 560_000), True) for rank in self.ranks if verb == "write"]


def tiny_pieces(site, kind, seed=1, seconds=30):
    site.prepare(kind)
    job, rng, until = Job(site), random.Random(seed), site.now() + seconds
    while site.now() < until and not job.is_dead:
        TinyPieces(job, "a", rng, 4 * MB).run(16), site.look("a")
    job.finish()


def storm(site, kind, seed=1, seconds=100, mpi="openmpi"):
    """Two jobs race on one file and a third has its own, while jobs and servers are killed and paused."""
    site.prepare(kind, mpi=mpi)
    files, until = ["a", "a", "b"], site.now() + seconds
    live = start_load(site, files, seed, steps=12)
    harms = [site.spawn(harm_jobs, site, live, random.Random(f"{seed} {i}"), until) for i in range(1 + (not site.has_servers))]
    site.has_servers and harm_servers(site, random.Random(seed), until)
    [thread.join() for thread in harms], audit(site, files)


def servers(site, kind, seed=1, seconds=150):
    """Only the cluster is harmed, so no call may fail."""
    site.prepare(kind)
    start_load(site, ["a", "b"], seed, steps=16)
    harm_servers(site, random.Random(seed), site.now() + seconds), audit(site, ["a", "b"])


def full(site, kind, seed=1, file_system="tmpfs", seconds=60):
    """Another program fills the disk, wholly or nearly, and frees it again."""
    site.prepare(kind, 1500 if kind == "cluster" else 500, file_system)
    rng, until, ballast = random.Random(seed), site.now() + seconds, site.mounts[0] / "ballast"
    start_load(site, ["a", "b"], seed, extent=8 << 20, steps=10)
    while site.now() < until:
        sleep(1 + rng.random() * 3)
        with site.excusing("NO_SPACE"):
            site.record("fault", what="fill")
            fill(ballast, rng.choice([0, 0, 20_000, 1 << 20, 6 << 20])), sleep(rng.choice([1, 3, 6])), ballast.unlink(), sleep(1)
    audit(site, ["a", "b"])


def doctored(site):
    """Shows that the checker can fail: each change to a good record must be caught, for the right reason."""
    site.prepare("path")
    job, rng = Job(site), random.Random(1)
    for _ in range(4):
        Session(job, "a", rng, 1 << 20).run(40), site.look("a")
    job.finish()
    good = json.loads(json.dumps(site.events))
    calls = lambda events, verb: [e for e in events if "sent" in e and next(iter(e["sent"].values()))[0][0] == verb]
    looks = lambda events: [e for e in events if e["op"] == "look"]
    first = lambda event, key: next(iter(event[key].values()))[0]
    fail = lambda event, ranks: [event["got"][rank][0].__setitem__(0, "IO") for rank in list(event["got"])[:ranks]]
    bases = lambda events: [first(e, "got") for e in events if e.get("finds_base")]
    for reason, change in [
        ("bytes", lambda r: first(calls(r, "read")[-1], "got").__setitem__(2, 7)),
        ("bytes", lambda r: first(calls(r, "size")[-1], "got").__setitem__(1, 7)),
        ("mixed", lambda r: first(calls(r, "write")[-1], "sent").__setitem__(4, STAMP - 1)),
        ("mixed", lambda r: looks(r)[2].update(size=looks(r)[2]["size"] - 1)),
        ("lost", lambda r: looks(r)[3].update({key: looks(r)[2][key] for key in ("size", "crc", "stamp")})),
        ("visible", lambda r: looks(r)[1].update({key: looks(r)[2][key] for key in ("size", "crc", "stamp")})),
        ("visible", lambda r: fail(calls(r, "close")[1], 4)),
        ("disagree", lambda r: fail(calls(r, "close")[1], 1)),
        ("progress", lambda r: fail(calls(r, "open")[3], 4)),
        ("half", lambda r: fail(calls(r, "write")[-1], 4)),
        ("two winners", lambda r: bases(r)[3].__setitem__(2, bases(r)[2][2])),
    ]:
        change(record := copy.deepcopy(good))
        site.expect("checker", any(text.startswith(reason) for text in judge.check(record)), f"missed: {reason}")


def without_layer(site):
    """The same storm on Open MPI's own MPI-IO, which promises none of this. The checker must complain."""
    site.prepare("path", layer=False)
    harm_jobs(site, start_load(site, ["a"], 1, reader=False), random.Random(1), site.now() + 15), site.unload()

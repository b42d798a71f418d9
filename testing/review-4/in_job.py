"""Aggregators inside the job, gathered cells and shared windows."""
from rig import *


def has_windows(rank):
    with contextlib.suppress(OSError):
        return "/memfd:sheaf-" in Path(f"/proc/{rank.pid}/maps").read_text()


def gathering(r, aggregators, domains, parity, seed, seconds=120):
    """Under load, servers are killed, paused and wiped, while ranks are paused. No failure is excused."""
    r.env.update(SHEAF_DOMAINS=domains, SHEAF_SHARED_WINDOWS="true")
    r.create(servers=9 + parity, parity=parity, keep=3, aggregators=aggregators)
    dice, mapped, traps = random.Random(seed), set(), []
    living = lambda: [rank for job in r.jobs if job.usable for rank in job.ranks]

    def pause_ranks(dice):
        while not r.stop:
            sleep(1 + dice.random())
            ranks = living()
            mapped.update(rank.pid for rank in ranks if has_windows(rank))
            paused = dice.sample(ranks, min(len(ranks), 2))
            step = dice.choice([None, "RankCopying", "RankCopying", "WindowFilled"])
            r.record("fault", what=f"pause ranks {[rank.pid for rank in paused]} at {step}")
            sprung = [r.trap(rank.pid, step) if step else rank.send_signal(signal.SIGSTOP) for rank in paused]
            sleep(dice.choice([1, 3, 7]))
            traps.extend(step for has in sprung if has and has())
            for path in r.traps.iterdir():
                path.unlink(missing_ok=True)
            for _ in range(2):  # A trap may be springing just now.
                sleep(0.3), [rank.send_signal(signal.SIGCONT) for rank in paused]

    r.load(size=24 * MB)
    pauser = r.spawn(pause_ranks, random.Random(-seed - 1000))
    harms = itertools.cycle(["wipe", "kill", "pause"])
    while r.now() < seconds:
        sleep(1 + dice.random() * 2)
        harmed, harm = dice.sample(r.servers, parity), next(harms)
        getattr(r, harm)(*harmed)
        aggregators and r.kill(f"aggregator-{dice.randrange(aggregators)}")
        sleep(dice.choice([0.5, 3, 6]))
        harm == "pause" and r.resume(*harmed)
        r.up()
        whole = eventually(lambda: sleep(0.3) or r.status()["degraded_bytes"] == 0, 90)
        whole or r.expect(1, False, "redundancy did not return in 90 s")
    r.unload(), pauser.join(), r.audit()
    r.expect("setup", mapped, f"{len(mapped)} ranks had shared windows; stopped at {dict(collections.Counter(traps))}")
    r.wipe(*r.members, *r.servers[:parity]), r.up(), r.recover(), r.audit()

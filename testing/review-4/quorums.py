"""The rule of quorums, and links between nodes that reconnect."""
from rig import *


def whole(r):
    eventually(lambda: r.status()["degraded_bytes"] == 0, 90) or r.expect(1, False, "redundancy did not return in 90 s")


def unused_backup(r, servers, then="save", age=3):
    """As `outvoted`, but the backup is of a catalog without files, `age` seconds after its start.
    Every server answers the recovery."""
    r.create(servers=servers), sleep(age)
    emptied, *late, lagging = r.servers
    r.kill(lagging), r.backup()
    job = Job(r, 2)
    job.write("a", 1, MB), job.leave()
    r.kill(*r.servers), r.restore(), r.wipe(emptied)
    r.start("catalog-0"), r.start(emptied), r.start(lagging), sleep(3)
    with r.excusing(UNAVAILABLE, PEER_LOST):
        job = Job(r, 1)
        then == "save" and (job.read("a"), job.write("b", 1, MB))
        job.leave()
    for name in late:
        r.start(name)
    sleep(3), r.recover(), r.audit()


def restarts(r, servers, seed, seconds=80):
    """The catalog only restarts, with one server down, paused, emptied or old. Nothing may fail."""
    r.create(servers=servers, keep=3, parity=1 + (servers >= 19)), r.load(size=MB)
    dice = random.Random(seed)
    for harm in itertools.cycle(["kill", "wipe", "old", "pause"]):
        victim = dice.choice(r.servers)
        r.backup("disk", [victim]), sleep(1)
        r.restore("disk", [victim]) if harm == "old" else getattr(r, harm)(victim)
        harm in ("wipe", "old") and dice.random() < 0.5 and r.start(victim)
        for _ in range(2):
            sleep(dice.random()), r.kill("catalog-0"), sleep(dice.random()), r.start("catalog-0"), sleep(1)
        job = Job(r, 2)
        job.write(job.name, 1, MB), job.leave()
        r.resume(victim) if harm == "pause" else victim in r.own or r.start(victim)
        sleep(2), whole(r)
        if r.now() > seconds:
            break
    r.unload(), r.audit()


def rollbacks(r, servers, seed, disk="wipe", seconds=90):
    """One server is down during saves. Then the catalog is put back or lost, and one disk is emptied or old.
    The servers return one by one in any order, and a recovery is tried after each."""
    r.create(servers=servers, keep=3, parity=1 + (servers >= 19)), r.load(size=MB)
    dice, refusals, rounds = random.Random(seed), 0, 0
    Job(r, 1).write("first", 1, MB), sleep(2)
    while r.now() < seconds:
        lagging, harmed = dice.sample(r.servers, 2)
        r.backup("disk", [harmed]), r.kill(lagging), sleep(0.3), r.backup(), sleep(2)
        others = [name for name in r.servers if name not in (lagging, harmed)]
        away = dice.sample(others, dice.randint(1, len(others)))
        with r.excusing(UNAVAILABLE, PEER_LOST):
            r.kill(*away)
            r.restore() if (is_backup := dice.random() < 0.7) else r.wipe("catalog-0")
            r.wipe(harmed) if disk == "wipe" else r.restore("disk", [harmed])
            r.start("catalog-0", flags=["--format"] * (not is_backup))
            for name in [harmed, lagging, *away]:
                r.start(name), sleep(dice.choice([0.2, 1.5]) if servers < 10 else 0.3)
                refusals += dice.random() < 0.6 and bool(r.sheaf("recover")[0])
            sleep(2), r.recover(), sleep(1)
        whole(r), sleep(1)
        rounds += 1
    r.note(f"{rounds} rounds; {refusals} recoveries were refused"), r.unload(), r.audit()


def reset_links(r, ranks):
    """Resets the TCP connections between these processes, and says how many there were."""
    listing = lambda: subprocess.run(["ss", "-tnpH"], capture_output=True, text=True).stdout.splitlines()
    ends = {tuple(line.split()[3:5]) for line in listing() if any(f"pid={rank.pid}," in line for rank in ranks)}
    links = [(here, there) for here, there in ends if (there, here) in ends and here < there]
    for here, there in links:
        subprocess.run(["ss", "-K", "src", here, "dst", there], capture_output=True)
    return len(set(links) - {tuple(line.split()[3:5]) for line in listing()})


def outages(r):
    """Leaders are paused for 17 s each in turn, with overlaps and resets, in the middle of saves. None may fail."""
    r.create(), r.load(size=MB)

    def suffer(order, step, resets):
        job, count = Job(r, 4, nodes=4), 0
        job.write(job.name, 1, 4 * MB)
        sprung = r.trap(job.ranks[order[0]].pid, step)
        call = r.spawn(job.write, job.name, 2)
        assert eventually(sprung, 30)
        for i, rank in enumerate(order):
            job.ranks[rank].send_signal(signal.SIGSTOP)
            threading.Timer(17, job.ranks[rank].send_signal, [signal.SIGCONT]).start()
            until = time.time() + 13
            count += resets and reset_links(r, job.ranks)
            sleep(max(0, until - time.time()))
        call.join(), r.note(f"ranks {order} from {step}, {count} resets: {statuses(job.last)} after {job.took:.0f} s")
        job.read(job.name), job.leave()

    cases = [([0, 1], "Written"), ([0, 1, 0], "Confirmed"), ([0, 3], "Decided"), ([1, 0], "RankCopying"),
             ([1, 0, 1], "RankCopying"), ([1, 2, 3], "RankCopying")]
    for thread in [r.spawn(suffer, *case, resets) for case in cases for resets in (False, True)]:
        thread.join()
    r.unload(), r.audit()


def death(r, servers, step, trouble):
    """The coordinator is killed at `step`, just after most servers were, or the catalog restarted, or both."""
    r.create(servers=servers)
    job = Job(r, 3, nodes=3)
    job.write("a", 1, MB)
    root = job.ranks[0]
    sprung, down = r.trap(root.pid, step), r.servers[1:] * (trouble != "restart")
    with r.excusing(PEER_LOST, UNAVAILABLE):
        call = r.spawn(job.write, "a", 2)
        assert eventually(sprung, 20)
        sleep(2.5), r.kill(*down)
        trouble != "servers" and (r.kill("catalog-0"), r.start("catalog-0"))
        root.kill()
        t0 = r.now()
        call.join(40)
        r.expect(7, r.now() - t0 < 30, f"{'no outcome' if call.is_alive() else statuses(job.last)} after {r.now() - t0:.1f} s")
        for name in down:
            r.start(name)
        call.join(), sleep(2)
    r.wipe("catalog-0"), r.start("catalog-0", flags=["--format"]), sleep(1), r.recover(), r.audit()

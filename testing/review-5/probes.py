"""Scenarios that are aimed at one promise each. They check as they go."""
import contextlib, itertools, os, random, shutil, zlib
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

import judge
from jobs import CLIENTS, Job, sh, sleep
from judge import POOL
from load import harm_jobs, harm_servers

OK, MB = {"OK"}, 1 << 20


def fill(path, spare):
    """Takes all the space of a file system but `spare` bytes."""
    with open(path, "wb", buffering=0) as ballast:
        for step in (1 << 24, 1 << 18, 1 << 12):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(ballast.fileno(), os.fstat(ballast.fileno()).st_size, step)
        ballast.truncate(max(0, os.fstat(ballast.fileno()).st_size - spare))


def save(job, file, length, seed=0):
    """Makes `file` the `length` bytes of the pool from `seed` on."""
    for call, ranks in [(["open", 7, job.site.name(file), 1], None), (["resize", 7], None), (["write", 7, "at", 0, length, seed], [0]), (["close", 7], None)]:
        assert job.each(call, ranks) == OK, (call, job.last)


def overwritten_after_barrier(site, kind):
    """Rank 3 writes over a collective write, and shows that at a barrier. Rank 1 reads it, and writes over it."""
    site.prepare(kind)
    job = Job(site)
    job.each(["open", 0, site.name("a"), 1]), job.each(lambda rank: ["write", 0, "all", rank * MB, MB, 0])
    job.each(["write", 0, "at", 0, 5 * MB, 100], [3])
    for half in ([1, 3], [0, 2], [1, 3]):
        job.each(["barrier", 0, "-", 1], half)
    job.each(["read", 0, "at", 4 * MB, 99], [1])
    site.expect("bytes", job.last[1][2] == zlib.crc32(POOL[100 + 4 * MB:][:99]), "rank 1 sees what rank 3 wrote")
    job.each(["write", 0, "at", 4 * MB, 99, 7], [1])
    site.expect("progress", job.each(["close"]) == OK, "the close succeeds"), job.finish()
    site.expect("bytes", site.contents("a")[4 * MB:][:99] == POOL[7:][:99], "the file has rank 1's write, which was the last")


def hidden_after_barrier(site, kind, how="threads"):
    """Rank 1 writes over a collective write, and all must see that after its barrier. That is either of all ranks, at
    MPI_THREAD_MULTIPLE as in mpi4py, or of each half of them."""
    site.prepare(kind)
    job = Job(site, **{"REVIEW_THREADS": "1"} if how == "threads" else {})
    job.each(["open", 0, site.name("a"), 1]), job.each(lambda rank: ["write", 0, "all", rank * MB, MB, 0])
    job.each(["write", 0, "at", 0, 99, 7], [1])
    barrier = ["barrier", 0, "-", int(how == "halves")]
    early = site.spawn(job.run, {rank: [barrier] for rank in (1, 2, 3)})
    sleep(2), job.run({0: [barrier]}), early.join(), how == "halves" and job.each(barrier)
    job.each(["read", 0, "at", 0, 99])
    wrong = [rank for rank, it in job.last.items() if it[2] != zlib.crc32(POOL[7:][:99])]
    site.expect("bytes", not wrong, f"ranks {wrong} read the older bytes"), job.each(["close"]), job.finish()
    site.expect("bytes", site.contents("a")[:99] == POOL[7:][:99], "the file has rank 1's write")


def overwrites_that_mpi_orders(site, kind, *hows):
    """The guide lets an overwrite of a collective write be lost in one case. These are its neighbours, in which MPI promises the order: rank 1
    writes over its own part, or over another's after a sync, or in atomic mode. Halves then publish, and a second handle may write elsewhere.
    The argument `unordered` gives the case itself, which fails on a cluster and in segments."""
    site.prepare(kind)
    job, cases = Job(site), itertools.product(hows or ["own", "synced", "atomic"], [(MB, MB), (4, 560_000), (4, 4000)], [0, 1])
    for index, case in enumerate(cases):
        (how, (block, length), has_rival), image, view = case, bytearray(), lambda rank: (rank * block, block, 4 * block)
        results = job.each(["open", 0, site.name(file := f"f{index}"), 1]) | job.each(["atomic", 0, "-", int(how == "atomic")])
        results |= job.each(lambda rank: ["view", 0, "-", *view(rank)]) | job.each(lambda rank: ["write", 0, "all", 0, length, rank])
        [judge.write(image, view(rank), 0, length, rank) for rank in range(4)]
        if how != "own":
            results |= job.each(["view", 0, "-", *view(0)])
        if how == "synced":
            results |= job.each(["sync"]) | job.each(["barrier"]) | job.each(["sync"])
        results |= job.each(["write", 0, "at", 0, length, 77], [1])
        judge.write(image, view(int(how == "own")), 0, length, 77)
        for half in ([1, 3], [0, 2], [1, 3]):
            results |= job.each(["barrier", 0, "-", 1], half) | job.each(["read", 0, "at", 0, length], [1])
            site.expect("bytes", job.last[1][2] == zlib.crc32(POOL[77:][:length]), f"{case}: rank 1 reads what it wrote")
        if has_rival:
            results |= job.each(["open", 1, site.name(file), 1, 1], [2]) | job.each(["write", 1, "at", 5 * MB, 9, 3], [2]) | job.each(["close", 1], [2])
            judge.write(image, judge.WHOLE, 5 * MB, 9, 3)
        site.expect("progress", results | job.each(["close"]) == OK, f"{case}: the calls gave {results}")
        site.expect("bytes", site.contents(file) == image, f"{case}: the file has rank 1's write")
    job.finish()


def stale_pages(site, kind):
    """On CephFS. Rank 2 reads past the end of a draft that has shrunk, and rank 3 then overwrites it. A later job updates the file."""
    site.prepare(kind)
    job, image = Job(site), POOL[5:][:6 * MB]
    for turn in range(8):
        save(job, file := f"f{turn}", 20 * MB), job.each(["open", 0, site.name(file), 1])
        job.each(["resize", 0, "-", 177]), job.each(["write", 0, "at", 373825, 9], [0]), job.each(["barrier"])
        job.each(lambda rank: ["read", 0, "at", 3452 + (rank + 2) % 4 * 1500000, 1500000]), job.each(["barrier"])
        job.each(lambda rank: ["write", 0, "all", rank % 3 * 2 * MB, 2 * MB * (rank != 0), 5 + rank % 3 * 2 * MB])
        site.expect("progress", job.each(["close"]) == OK, "the close succeeds")
        job.each(["open", 0, site.name(file), 1]), job.each(["read", 0, "at", 0, len(image)])
        wrong = [rank for rank, it in job.last.items() if it[2] != zlib.crc32(image)]
        site.expect("bytes", not wrong, f"after the close, ranks {wrong} read wrong bytes of {file}")
        job.each(["write", 0, "at", 0, 1, 5], [2]), job.each(["close"])
        wrong = [client for client in range(4) if Path(CLIENTS, f"n{client}", site.top.name, file).read_bytes() != image]
        site.expect("inherited", not wrong, f"after an update of one byte, {file} is wrong on clients {wrong}")
    job.finish()


def many_pieces(site, kind, count=20_000, how="at"):
    """Tiny pieces with gaps, over an old file. `how` is `at`, `all` or `start`. On CephFS the layer's own test has only 100 a call."""
    site.prepare(kind)
    save(job := Job(site), "a", 2 * MB)
    image, view = bytearray(POOL[:2 * MB]), lambda rank: (MB - 9999 + 8 * rank, 8, 41)
    results = job.each(["open", 0, site.name("a"), 1]) | job.each(lambda rank: ["view", 0, "-", *view(rank)])
    results |= job.each(lambda rank: ["write", 0, how, 0, 8 * count, rank])
    results |= (job.each(["wait"]) if how == "start" else OK) | job.each(["close"])
    [judge.write(image, view(rank), 0, 8 * count, rank) for rank in range(4)]
    site.expect("progress", results == OK, f"the calls gave {results}"), site.expect("bytes", site.contents("a") == image, "the file is right")
    job.finish()


def failed_open(site, kind):
    """Rank 1's own opens fail for want of descriptors, at each step in turn, while rank 0 closes its open of the same file."""
    site.prepare(kind)
    job = Job(site, 2)
    save(job, "warm", 99), job.each(["open", 0, site.name("warm"), 1, 1], [1]), job.each(["close"], [1])
    for index, spare in enumerate([*range(1, 8)] * 12):
        save(job, file := f"f{index}", 99)
        job.each(["open", 0, site.name(file), 1, 1], [0]), job.each(["write", 0, "at", 0, 99, 5], [0])
        job.each(["descriptors", 0, "-", spare], [1])
        if job.each(opening := ["open", 0, site.name(file), 1, 1], [1]) == OK:
            job.each(["descriptors", 0, "-", -1], [1])
            closed = job.each(["close"])
        else:
            got = job.run({1: [opening] * 100, 0: [["size"]] * (20 + index) + [["close"]]})
            closed = {got[0][-1][0]} | {"kept open" for it in got[1] if it[0] == "OK"}
        job.each(["descriptors", 0, "-", -1], [1])
        site.expect("lost", closed != OK or site.contents(file) == POOL[5:][:99],
                    f"with {spare} descriptors, every close succeeded, no open is left, and the file is the old one")
    job.finish()


def separate_opens(site, kind, size=6, rounds=40, mpi="openmpi"):
    """Each rank opens the file by itself, adds a record and closes, as fast as it can. There are no faults."""
    site.prepare(kind, mpi=mpi)
    job, length = Job(site, size), 5000
    for file in "abcdefgh":
        place = lambda rank, turn: (turn * size + rank) * length
        cycle = lambda at: [["open", 0, site.name(file), 1, 1], ["write", 0, "at", at, length, at], ["close"]]
        got = job.run({rank: [call for turn in range(rounds // 8) for call in cycle(place(rank, turn))] for rank in range(size)})
        failed = [(rank, index, it[0]) for rank in got for index, it in enumerate(got[rank]) if it[0] != "OK"]
        site.expect("progress", not failed, f"calls failed, with no other job: {failed[:4]}")
        found = site.contents(file) or b""
        lost = [at for rank in got for turn in range(rounds // 8) if got[rank][3 * turn + 2][0] == "OK"
                for at in [place(rank, turn)] if found[at:at + length] != POOL[at:at + length]]
        site.expect("lost", not lost, f"{file} lacks {len(lost)} records whose close succeeded")
    job.finish()


def shared_draft(site, kind, seed=1):
    """Separate opens overwrite each other, with a sync, a barrier and a sync between. Then the job is killed or closes."""
    site.prepare(kind)
    rng, image = random.Random(seed), bytearray(POOL[:5 * MB])
    save(job := Job(site), "a", 5 * MB)
    for _ in range(8):
        job, draft = Job(site) if job.is_dead else job, bytearray(image)
        results = job.each(["open", 0, site.name("a"), 1, 1])
        for _ in range(8):
            length, at, places = rng.choice([9, 5000, 400_000, 1_500_000]), rng.randrange(rng.choice([9000, 2 * MB])), rng.sample(range(4), 4)
            writes = [(at + place * length, length, rng.randrange(MB)) for place in places]
            results |= job.each(lambda rank: ["write", 0, "at", *writes[rank]]) | job.each(["sync"]) | job.each(["barrier"]) | job.each(["sync"])
            [judge.write(draft, judge.WHOLE, *write) for write in writes]
            results |= job.each(["read", 0, "at", 0, 9 * MB])
            site.expect("bytes", {tuple(it[1:3]) for it in job.last.values()} == {(len(draft), zlib.crc32(draft))}, "all opens see all writes")
        if rng.random() < 0.4:
            job.fault(SIGKILL, rng.choice([None, [0], [2]])), job.end()
        else:
            results, image = results | job.each(["close"]), draft
        site.expect("progress", results == OK, f"the calls gave {results}"), site.expect("mixed", site.contents("a") == image, "the file is right")
    job.finish()


def lost_write(site, kind):
    """Rank 1's open loses half of a write to a full disk. Rank 0 then closes its own open, before rank 1 does."""
    site.prepare(kind, 900 if kind == "cluster" else 120)
    save(job := Job(site, 2), "a", MB)
    job.each(["open", 0, site.name("a"), 1, 1]), fill(ballast := site.mounts[0] / "ballast", 8 * MB)
    lost = job.each(["write", 0, "at", 0, 40 * MB, 9], [1]) | job.each(["sync"], [1])
    ballast.unlink(), sleep(3)
    closes = [job.each(["write", 0, "at", 0, 9, 1], [0]) | job.each(["close"], [0]), job.each(["close"], [1])]
    site.note(f"rank 1's write and sync gave {sorted(lost)}, and the two closes {closes}"), job.finish()
    site.expect("half", lost != OK and OK not in closes, "if one open loses a write, the later closes fail")
    site.expect("mixed", site.contents("a") in (POOL[:MB], POOL[1:10] + POOL[9:MB]), "the file has nothing of the lost write")


def copied_over(site):
    """While a job has the file open, `cp` puts another file at its path."""
    site.prepare("path")
    save(job := Job(site, 2), "a", 4 * MB)
    job.each(["open", 0, site.name("a"), 1]), job.each(["write", 0, "at", 0, 9, 1], [0])
    (site.top / "other").write_bytes(other := POOL[77:][:3 * MB]), shutil.copyfile(site.top / "other", site.data / "a")
    closed, found = job.each(["close"]), site.contents("a")
    site.expect("mixed", found in (other, POOL[1:10] + POOL[9:4 * MB], POOL[1:10] + other[9:]), f"the close gave {closed}, and the file is a mixture")
    job.finish()


def stuck_lock(site, how="alone"):
    """Rank 0 cannot remove the lock under which it copied a chunk, and rank 1 needs it. With `twice`, rank 0 cannot write the state file either."""
    site.prepare("path", 100, "ext4")
    save(job := Job(site, 2), "a", 4 * MB)
    job.each(["open", 0, site.name("a"), 1]), job.each(["write", 0, "at", 3 * MB, 9], [0])
    (state,) = site.data.glob(".sheaf*/**/state")
    sh("chattr", "+a", state.parent), how == "twice" and sh("chattr", "+i", state)
    site.expect("probe", job.each(["write", 0, "at", 0, 9, 1], [0]) != OK and any(state.parent.glob("lock.*")), "the lock is stuck")
    sh("chattr", "-a", state.parent), sh("chattr", "-i", state)
    (waiter := site.spawn(job.each, ["write", 0, "at", 2 * MB, 9, 1], [1])).join(40)
    site.expect("progress", not waiter.is_alive(), "rank 1 still waits after 40 s, although the file system works again")
    waiter.is_alive() or site.expect("half", "OK" not in job.each(["close"]), "the close fails")
    job.end(), waiter.join(), site.expect("mixed", site.contents("a") == POOL[:4 * MB], "the file is the old one")


def dead_draft_fills_disk(site, kind, how):
    """A dead job's draft takes the room that the next job needs. That must free it once it is a minute old."""
    site.prepare(kind, 100)
    save(job := Job(site), "a", 30 * MB)
    job.each(["open", 0, site.name("a"), 1]), job.each(["write", 0, "at", 0, 45 * MB], [0]), job.each(["sync"])
    job.fault(SIGKILL), job.end(), sleep(65)
    results = (job := Job(site)).each(["open", 0, site.name("a"), 1])
    if how == "interleaved":
        job.each(lambda rank: ["view", 0, "-", rank * 512, 512, 2048])
    length = 9 if how == "update" else 8 * MB
    places = {"interleaved": lambda rank: (0, length), "alone": lambda rank: (0, 4 * length * (rank == 0))}.get(how, lambda rank: (rank * length, length))
    results |= job.each(lambda rank: ["write", 0, "all", *places(rank)]) | job.each(["close"])
    site.expect("space", results == OK, f"the next job got {sorted(results)}"), job.finish()


def paused_for_long(site, kind, rank=0, seconds=50):
    """A rank of a writer and one of a reader are stopped, while another job saves. Errors are allowed, wrong bytes are not."""
    site.prepare(kind)
    writer, rival, reader, other = (Job(site, 2) for _ in range(4))
    save(other, "a", 3 * MB), save(other, "b", 3 * MB)
    for job, file, writes in [(writer, "a", 1), (rival, "b", 1), (reader, "b", 0)]:
        job.each(["open", 0, site.name(file), writes])
        writes and job.each(lambda rank: ["write", 0, "at", rank * 2 * MB, 2 * MB, 5 + rank * 2 * MB])
        job.fault(SIGSTOP, [rank])
    for seed in range(1, 6):
        began = site.now()
        save(other, "b", 3 * MB, seed), site.expect("progress", site.now() < began + 30, "a stopped job holds up no other"), sleep(seconds / 5)
    [job.signal(SIGCONT) for job in (writer, rival, reader)]
    read, closed, beaten = reader.each(["read", 0, "at", 0, 3 * MB]), writer.each(["close"]), rival.each(["close"])
    site.note(f"the read gave {sorted(read)}, the close {sorted(closed)}, and the overtaken close {sorted(beaten)}")
    site.expect("mixed", all(it[0] != "OK" or it[2] == zlib.crc32(POOL[:3 * MB]) for it in reader.last.values()), "the reader keeps its snapshot")
    site.expect("mixed", len(closed) == 1 and site.contents("a") == (POOL[5:][:4 * MB] if closed == OK else POOL[:3 * MB]), "the close tells the truth")
    site.expect("two winners", "OK" not in beaten and site.contents("b") == POOL[5:][:3 * MB], "the second to close loses")


def with_faults(site, job, seed, seconds):
    """Pauses ranks and harms servers for so long. Gives a function that says whether that is still going on."""
    def pause(rng):
        while site.now() < until:
            job.fault(SIGSTOP, [rng.randrange(job.size)]), sleep(rng.choice([0.01, 0.2, 2])), job.signal(SIGCONT), sleep(rng.random())

    until = site.now() + seconds
    threads = [site.spawn(pause, random.Random(seed))] + [site.spawn(harm_servers, site, random.Random(seed), until) for _ in range(site.has_servers)]
    return lambda: any(thread.is_alive() for thread in threads)


def atomic(site, kind, seed=1, seconds=40):
    """All ranks write and read the same scattered bytes. A read must give one whole write, and the latest."""
    site.prepare(kind)
    save(job := Job(site), "a", 6 * MB)
    rng, goes_on = random.Random(seed), with_faults(site, job, seed, seconds)
    while goes_on():
        block, length = rng.choice([(0, 3 * MB), (7, 7000), (9000, 900_000), (4, 80_000)])
        results = job.each(["open", 0, site.name("a"), 1]) | job.each(["view", 0, "-", 11, block, 3 * block]) | job.each(["atomic", 0, "-", 1])
        for count, ranks in [(1, [0]), (6, range(4))]:
            sent = {rank: [["write" if count == 1 or rng.random() < 0.4 else "read", 0, "at", 0, length, rng.randrange(40 * MB)] for _ in range(count)] for rank in ranks}
            calls = [] if count == 1 else calls
            calls += [(call, it) for rank, got in job.run(sent).items() for call, it in zip(sent[rank], got)]
        writes = {zlib.crc32(POOL[call[5]:call[5] + length]): it for call, it in calls if call[0] == "write"}
        for call, (result, _, crc, began, ended) in calls:
            results.add(result)
            if call[0] == "read" and result == "OK":
                seen = writes.get(crc)
                site.expect("atomic", seen and seen[3] < ended and not any(seen[4] < it[3] and it[4] < began for it in writes.values()),
                            f"a read of blocks of {block} is {'stale' if seen else 'torn'}")
        results |= job.each(["close"])
        site.expect("progress", results == OK, f"the calls gave {results}")
        site.expect("atomic", zlib.crc32(judge.read(site.contents("a"), (11, block, 3 * block), 0, length)) in writes, "the file has one whole write")
    job.finish()


def shared_pointer(site, kind, seed=1, seconds=40):
    """All ranks append records. The file must have each once, whole, and in the order of time."""
    site.prepare(kind)
    save(job := Job(site), "a", MB)
    rng, goes_on = random.Random(seed), with_faults(site, job, seed, seconds)
    record = lambda how: ["write", 0, how, 0, rng.choice([16, 100, 100, 5000, 200_000, 1_200_000]), rng.randrange(40 * MB)]
    while goes_on() and not job.is_dead:
        results = job.each(["open", 0, site.name("a"), 1]) | job.each(["resize"])
        sent = {rank: [record("shared") for _ in range(25)] + [["barrier"], record("ordered"), record("shared")] for rank in range(4)}
        got = job.run(sent)
        results |= {it[0] for rank in got for it in got[rank]} | job.each(["close"])
        site.expect("progress", results == OK, f"the calls gave {results}")
        queues = [[(POOL[call[5]:call[5] + call[4]], call[2], it) for call, it in zip(sent[rank], got[rank]) if call[0] == "write"] for rank in got]
        found, at, latest, ordered = site.contents("a"), 0, 0, []
        while fitting := [rank for rank, queue in enumerate(queues) if queue and found.startswith(queue[0][0], at)]:
            # Two ranks may have drawn the same bytes.
            rank = min(fitting, key=lambda rank: queues[rank][0][2][3])
            data, how, (*_, began, ended) = queues[rank].pop(0)
            ended < latest and site.expect("shared", False, "a record lies after one that was begun later")
            at, latest, ordered = at + len(data), max(latest, began), ordered + [rank] * (how == "ordered")
        site.expect("shared", at == len(found) and not any(queues) and ordered == [0, 1, 2, 3], f"the records end at {at} of {len(found)}")
    job.finish()


def clobbering(site, kind, seed=1, seconds=60):
    """PnetCDF and HDF5 clobber a file while they are killed and paused. It must always be one that they make without Sheaf."""
    site.prepare(kind)
    versions = [(verb, rows, rows) for verb in ("pnetcdf", "hdf5") for rows in (40, 3000, 50_000)]
    native, known = Job(site, layer=False), {}
    for version in versions:
        assert native.each([version[0], 0, str(path := site.top / f"native-{len(known)}"), *version[1:]]) == OK
        known[zlib.crc32(path.read_bytes())] = version
    native.finish()
    rng, live, until, possible = random.Random(seed), [Job(site)], site.now() + seconds, {None}

    def harm(rng):
        while site.now() < until:
            sleep(rng.random() * 3)
            job, ranks = live[0], rng.choice([None, [0], [2]])
            job.fault(SIGKILL, ranks) if rng.random() < 0.7 else (job.fault(SIGSTOP, ranks), sleep(1), job.signal(SIGCONT))

    def look():
        return None if (found := site.contents("a")) is None else known.get(zlib.crc32(found), "other") if isinstance(found, bytes) else found

    def watch():
        while site.now() < until:
            site.expect("mixed", (seen := look()) in [None, *versions], f"another program found {seen}"), sleep(0.1)

    threads = [site.spawn(harm, random.Random(seed)), site.spawn(watch)]
    while site.now() < until:
        if live[0].is_dead:
            live[0].end()
            live[0] = Job(site)
        version = rng.choice(versions)
        results = live[0].each([version[0], 0, site.name("a"), *version[1:]])
        possible = {version} if "OK" in results else possible | {version}
        site.expect("progress", results <= {"OK", "DEAD"}, f"{version} gave {results}")
        site.expect("lost", (seen := look()) in possible, f"after {version} gave {results}, the file is {seen}")
    [thread.join() for thread in threads]

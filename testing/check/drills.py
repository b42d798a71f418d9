"""The drills, which come before the random load. Each makes its calls and its faults in a fixed order, and so reaches its goals by design.

A starved machine can still spoil one, as when Sheaf works around a late rank. A drill whose goals the judge does not find is played again.
"""
import json
import os
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import content
import goals
from content import OK
from judge import Judge
from load import SIZES, VAST, Job, MiB, Over
from nemesis import Nemesis
from record import events_of
from wide import KEEP_EVERY, WideClients
from world import World, now

# For how long drills are played again, in seconds. Only a path that Sheaf no longer takes should use that up.
PATIENCE = 600
# Several stripes for each server of the widest cluster.
GATED_BYTES = 40 * MiB
# More than a group, which is the least that is scattered.
SPREAD_BYTES = 12 * MiB


class Drills(Nemesis):
    def __init__(self, world: World, clients: WideClients) -> None:
        self.world = world
        self.clients = clients
        self.random = world.random("drills")

    def play(self) -> None:
        world, options = self.world, self.world.options
        path = world.out / "record.jsonl"
        drills = goals.drills_of(events_of(path)[0], bool(options.mpis), world.has_power_switch, options.heavy, options.every_drill)
        drills = {name: wanted for name, wanted in drills.items() if options.drills is None or name in options.drills}
        world.note("goals", drills=drills)
        left, deadline = list(drills), None
        while left and now() < (deadline or float("inf")):
            for name in left:
                world.note("drill", name=name)
                with suppress(Over):
                    getattr(self, name)()
            deadline = deadline or now() + PATIENCE
            judge = Judge(events_of(path))
            left = [] if any(judge.broken.values()) else list(judge.missed())
        world.note("drilled")

    def aim(self, job: Job | None = None) -> None:
        """No call is under way unless a drill has begun it."""

    def hold(self, shortest: float, longest: float) -> None:
        """Nor is there any load to wait for."""

    @contextmanager
    def job(self, ranks: int = 3, nodes: int = 2, lane: str = "drill", mpi: str | None = None, **settings: str) -> Iterator[Job]:
        with Job(self.world, lane, ranks, nodes, mpi, self.world.env | settings) as job:
            yield job
            job.joined = False
            job.call("leave")

    def save(self, job: Job, file: str, mode: str = "plain", size: int = 0, **layout: Any) -> int:
        return self.clients.save(job, file, self.clients.whole_layout(self.random, job, file, size, **layout), mode)

    def read(self, job: Job, file: str, number: int = 0) -> None:
        layout = self.clients.whole_layout(self.random, job, file, self.clients.size_of(file, number))
        job.call("read", file, number, layout=layout)

    def remove(self, file: str) -> None:
        self.clients.command("rm", file, ["rm", file])
        self.clients.newest[file] = 0

    def save_twice(self) -> None:
        """Gives the next fault a checkpoint that has inherited from another."""
        with self.job() as job:
            self.save(job, "solo")
            self.save(job, "solo", share=0.3)

    # On every backend.

    def plain_calls(self) -> None:
        clients, random = self.clients, self.random
        with self.job() as job:
            self.read(job, "back", 99)
            for mode, layout in ("plain", {}), ("plain", {"bad": "overlap"}), ("snapshot", {"share": 0.3}), ("lend", {"share": 0.3}):
                self.save(job, "solo", mode, **layout)
                self.read(job, "solo")
            for mode, layout in ("plain", {}), ("plain", {"share": 0.3}), ("own", {"shuffle": False, "idle": [1]}):
                self.save(job, "named", mode, **layout)
                job.call("read", "named", size=SIZES["named"], layout=clients.whole_layout(random, job, "named"))
            if "vast" in clients.files:
                layout = clients.whole_layout(random, job, "vast")
                clients.save(job, "vast", layout, size=VAST)
                job.call("read", "vast", layout=layout)
            self.save(job, "back")
            self.save(job, "back")
            job.weigh()
        oldest = min(clients.list("back"), default=[1])[0]
        clients.command("back", "back", ["rm", "back", "--after", oldest], oldest)
        clients.list("back")
        clients.export("solo")
        clients.verify("solo")
        with clients.mounted() as mount:
            clients.read_mounted(mount, "solo", 0)

    def pause_and_kill_a_rank(self) -> None:
        with self.job() as job, ThreadPoolExecutor() as pool:
            resumed = self.begin("pause-rank", "job", job=job.id, ranks=[2])
            job.signal([2], signal.SIGSTOP)
            save = pool.submit(self.save, job, "solo")
            job.calling.wait(10)
            other = pool.submit(self.clients.export, "back")
            time.sleep(2)
            job.signal([2], signal.SIGCONT)
            resumed()
            save.result()
            other.result()

            killed = self.begin("kill-rank", "job", job=job.id, ranks=[1])
            job.signal([1], signal.SIGKILL)
            killed()
            self.save(job, "solo")
            self.read(job, "solo")
        with self.job() as job:
            self.read(job, "solo")

    def maps_and_boxes(self) -> None:
        clients, random = self.clients, self.random
        saves = [("box", {}), ("map", {"bad": "overlap"}), ("map", {}), ("box", {"share": 0.6}), ("map", {"share": 0.6})]
        with self.job(4, 2) as writer, self.job(6, 3, "drill2") as reader:
            for grain, more in saves:
                clients.save(writer, "grid", clients.grid_layout(random, writer, grain, **more), grain)
                clients.load_grid(reader, random, "box")
                clients.load_grid(reader, random, "map")
            clients.resume(reader, "grid", clients.grid_layout(random, reader, "map"))

    def pins(self) -> None:
        clients, random = self.clients, self.random
        with self.job(SHEAF_KEEP_EVERY=str(KEEP_EVERY)) as job:
            def look() -> None:
                clients.list("kept")
                job.call("numbers", "kept")

            first = clients.newest["kept"] + 1
            for pinner in job, None, job:
                clients.save_kept(job, random)
                clients.change_kept("pin", clients.newest["kept"], pinner)
            for _ in range(KEEP_EVERY + self.world.keep):
                clients.save_kept(job, random)
            look()
            # All three are refused.
            clients.change_kept("back", first, job)
            clients.change_kept("back", first)
            clients.change_kept("drop", clients.newest["kept"])
            clients.change_kept("drop", first + 1)
            clients.change_kept("unpin", first + 2, job)
            look()
            clients.save_kept(job, random)
            look()
            for number in range(first, clients.newest["kept"] + 1):
                self.read(job, "kept", number)

    def copies(self) -> None:
        self.clients.copy_in()
        for file in "kept", "solo", "grid":
            self.clients.list(file)
            self.clients.copy_out(file)

    def other_grids(self) -> None:
        with self.job(30, 30, SHEAF_DOMAINS="gather") as job:
            self.save(job, "spread", size=SPREAD_BYTES)
            self.read(job, "spread")
        with self.job(4, 1) as job:
            self.read(job, "spread")
        self.remove("spread")

    def deputies(self) -> None:
        with self.job(70, 70, SHEAF_DOMAINS="gather") as job:
            self.save(job, "spread", size=SPREAD_BYTES)
            self.read(job, "spread")
        self.remove("spread")

    def strands(self) -> None:
        # A strand needs four groups on servers, and one in a folder. Each of two ranks gets an eighth more than that.
        group = min(8, self.world.servers - self.world.parity) * MiB
        with self.job(2, 1) as job:
            layout = self.clients.whole_layout(self.random, job, "bulk", 9 * group if self.world.servers else 18 * MiB, shuffle=False)
            self.clients.save(job, "bulk", layout)
            job.call("read", "bulk", layout=layout)
        self.remove("bulk")

    def stored_files(self) -> set[Path]:
        return set(self.world.disk.glob("store/chain*.sheaf/[0-9]*/*" if self.world.folder else "server-*/*.sealed"))

    def rot(self, files: set[Path], tag: int, size: int) -> None:
        """Flips a bit in each 128 KiB of one save's bytes, wherever they lie in these files, and leaves no trace in their times."""
        image = content.Image([0], [tag]).read(content.whole(size)).tobytes()
        for path in files:
            with suppress(FileNotFoundError), open(path, "r+b") as file:
                before, data = os.fstat(file.fileno()), file.read()
                for at in (data.find(image[start : start + 16]) for start in range(0, size, 128 << 10)):
                    if at >= 0:
                        os.pwrite(file.fileno(), bytes([data[at] ^ 4]), at)
                os.utime(file.fileno(), ns=(before.st_atime_ns, before.st_mtime_ns))

    def resume_past_damage(self) -> None:
        """The newest of three checkpoints rots beyond repair. The next job resumes, and saves part of the file under that number."""
        world, clients, random = self.world, self.clients, self.random
        file, size = f"chain{next(world.numbers)}", 8 * MiB

        def names() -> list[str]:
            return [one["name"] for one in json.loads(world.sheaf("ls", "--json")[1] or '{"files": []}')["files"]]

        with self.job(2, 1, SHEAF_KEEP="4") as job:
            clients.resume(job, file, clients.whole_layout(random, job, file, size), apart=True)
            layout = clients.whole_layout(random, job, file, size, grain="blocks")
            statuses = [clients.save(job, file, layout, apart=True) for _ in range(2)]
            older, tag = self.stored_files(), next(world.numbers)
            statuses.append(job.call("save", file, 3, size, tag, layout=layout, apart=True)["status"])
        if set(statuses) == {OK}:
            rotted = self.begin("rot", "checkpoint")
            self.rot(self.stored_files() - older, tag, size)
            rotted()
            with self.job() as job:
                clients.resume(job, file, clients.whole_layout(random, job, file, size), apart=True)
                job.call("numbers", file, apart=True)
                clients.save(job, file, clients.whole_layout(random, job, file, size, share=0.3), apart=True)
                job.call("read", file, layout=clients.whole_layout(random, job, file, size), apart=True)
            aside = [path.name for path in world.disk.glob(f"store/{file}.sheaf/set-aside/*")]
            world.note("resumed", file=file, set_aside=aside + [name for name in names() if name.startswith(f"{file}.set-aside")])
        for name in names():
            if name.startswith(file):
                world.sheaf("rm", name)

    # Through MPI-IO.

    def held_writes(self) -> None:
        clients, random, size = self.clients, self.random, SIZES["fields"]
        first, last = self.world.options.mpis[0], self.world.options.mpis[-1]
        with self.job(mpi=first) as job:
            for bytes, mode, peek in (6 * size, "", None), (size, "", "alone"), (size, "-twice", "together"), (size, "", None):
                if save := clients.write_fields(job, random, bytes, mode):
                    if peek:
                        clients.peek(job, random, save, peek)
                    job.call("close", "fields", **save)
                job.call("read", "fields", mode="together", layout=clients.whole_layout(random, job, "fields", bytes))
            with Job(self.world, "drill2", 3, 1, last) as doomed:
                clients.write_fields(doomed, random, size)
                self.strike_job(doomed, "kill-job", random)
            job.call("read", "fields", mode="alone", layout=clients.whole_layout(random, job, "fields"))
        clients.list("fields")

    def ordinary_path(self) -> None:
        clients, path = self.clients, self.world.disk / "paths" / "path"
        with self.job(2, mpi=self.world.options.mpis[-1]) as job:
            for _ in range(2):
                layout = clients.whole_layout(self.random, job, "path")
                save = {"size": SIZES["path"], "tag": next(self.world.numbers), "mode": "together", "layout": layout}
                if job.call("write", "path", **save)["number"]:
                    clients.plain_read("path", path)
                    job.call("close", "path", **save)
            job.call("read", "path", mode="alone", layout=layout)
        clients.plain_read("path", path)

    # On servers.

    def flags(self, name: str) -> list[Path]:
        return [self.world.scratch / "sick" / f"{n}.{name}" for n in range(self.world.servers)]

    def take_marks(self, name: str) -> list[int]:
        servers = [n for n, mark in enumerate(self.flags(name)) if mark.exists()]
        for n in servers:
            self.flags(name)[n].unlink()
        return servers

    def gated_save(self, job: Job, mark: str, strike: Callable[[int], None]) -> None:
        """Holds a save in its transfer until some server has left `mark`, and calls `strike` with that server's number."""
        self.take_marks(mark)
        # These have a role of their own, so that the judge excuses nothing by them.
        opened = self.begin("gate", "drill")
        for flag in self.flags("gate"):
            flag.touch()
        with ThreadPoolExecutor() as pool:
            save = pool.submit(self.save, job, "gated", size=GATED_BYTES)
            deadline = now() + 10
            while not (servers := self.take_marks(mark)) and not save.done() and now() < deadline:
                time.sleep(0.02)
            for n in servers[:1]:
                self.world.note("mark", name=mark, server=n)
                strike(n)
            self.take_marks("gate")
            opened()
            save.result()

    def read_back(self) -> None:
        """A server is killed once it has begun to read back. In the next save, one stores wrong bytes. Both saves must survive a loss."""
        world = self.world
        with self.job() as job:
            self.gated_save(job, "read-early", lambda n: self.strike("server", n, "kill")())
        self.settle()
        # A new job avoids no server.
        with self.job() as job:
            (liar,) = self.pick("server")
            healed = self.begin("spoil", "server", number=liar)
            self.flags("spoil")[liar].touch()
            self.save(job, "spoiled", size=GATED_BYTES)
            self.take_marks("spoil")
            for n in self.take_marks("spoiled"):
                world.note("mark", name="spoiled", server=n)
            healed()
            self.settle()

            others = self.random.sample([n for n in range(world.servers) if n != liar], world.parity)
            undos = [self.strike("server", n, "kill") for n in others]
            try:
                self.read(job, "gated")
                self.read(job, "spoiled")
            finally:
                for undo in undos:
                    undo()
        self.settle()
        self.remove("gated")
        self.remove("spoiled")

    def stale_aggregator(self) -> None:
        """It is paused in a transfer, and wakes when that save has committed without it."""
        undos = []
        with self.job() as job:
            try:
                self.gated_save(job, "waiting", lambda _: undos.append(self.strike("aggregator", 0, "pause")))
            finally:
                for undo in undos:
                    undo()
            self.read(job, "gated")
            self.settle()
            self.read(job, "gated")
        self.world.note_peak("aggregator", 0)
        self.remove("gated")

    def lose_the_catalog(self) -> None:
        self.lost_catalog(meanwhile=self.save_twice)
        self.settle()

    def replace_a_disk(self) -> None:
        self.save_twice()
        self.replaced_disk()
        self.settle()

    def retire_a_server(self) -> None:
        self.save_twice()
        self.retired_server()
        self.settle()

    def save_without_a_server(self) -> None:
        (n,) = self.pick("server")
        undo = self.strike("server", n, "kill")
        try:
            with self.job() as job:
                self.save(job, "solo")
                others = self.random.sample([one for one in range(self.world.servers) if one != n], self.world.parity)
                self.together([("server", one, "kill") for one in others], 0, 0, lambda: self.read(job, "solo"))
        finally:
            undo()
        self.settle()

    def refuse_a_save(self) -> None:
        with self.job() as job:
            victims = self.pick("server", self.world.servers - self.world.parity)
            self.together([("server", n, "kill") for n in victims], 0, 0, lambda: self.save(job, "solo"))
            self.settle()
            self.read(job, "solo")

    def cut_the_power(self) -> None:
        self.save_twice()
        self.power_cut()
        if self.world.servers:
            self.settle()

    # In a folder.

    def flat_file(self) -> None:
        self.clients.plain_read("solo", self.world.disk / "store" / "solo")
        self.foreign_flat_file()

    def fill_the_folder(self) -> None:
        """No job joins or reads while it is full. That those may then fail is an open bug, which the scenario `full_disk` can meet."""
        with self.job() as job:
            self.save(job, "solo")
            healed = self.begin("full", "disk")
            undo = self.world.fill_disk(leaving=2 * MiB)
            try:
                self.save(job, "bulk", size=96 * MiB)
            finally:
                undo()
                healed()
            self.read(job, "solo")
        self.remove("bulk")

    def copy_and_damage(self) -> None:
        self.save_twice()
        self.copied_checkpoints(["solo"])
        self.damaged_copy(["solo"])
        self.damage_then_partial_save()

    def delete_own_directory(self) -> None:
        self.own_directory_deleted()

"""The world, clients and faults of `--long`: one model whose saves take a minute, on disks with just the room that the guides ask for.

A short save on an empty disk can be written again after any fault, and nobody notices. Here there is no room for a second copy.
"""
import signal
import time
from pathlib import Path
from random import Random
from typing import Any

from content import OK, PEER_LOST
from load import Clients, Job, MiB
from nemesis import Nemesis
from world import World, run

SIZE = 320 * MiB
SAVE_SECONDS = 60
FILE = "model"


class LongWorld(World):
    save_seconds = SAVE_SECONDS

    @property
    def pacing(self) -> Path:
        """The disks are slow while this file exists."""
        return Path(self.scratch, "pacing")

    def with_parity(self, size: float) -> float:
        width = min(8, self.servers - self.parity - 1)
        return size * (width + self.parity) / width

    def servers_room(self) -> int:
        """By docs/deploy.md: its share if one server is lost, the copy of the catalog, the reserve, and a tenth more."""
        share = (self.keep + 1) * self.with_parity(SIZE) / (self.servers - 1)
        return int((share + share / 64 + 1.25 * MiB) * 64 / 63 * 1.1)

    def paced(self, disk: str, moved: float) -> dict[str, str]:
        """The environment of a process whose `disk` has to move so many bytes in a save."""
        queue = self.scratch / f"{disk}.paced"
        if not queue.exists():
            queue.write_bytes(bytes(8))
        return {"CHECK_PACED": str(queue), "CHECK_PACED_BYTES": str(moved / SAVE_SECONDS), "CHECK_PACED_WHILE": str(self.pacing)}

    def start(self) -> None:
        super().start()
        if self.folder:
            # Row 135 asks for room only beside the kept checkpoints. A checkpoint that is to be the only one is read back.
            self.fill_disk(leaving=int((self.keep + 1) * SIZE * 1.1))
            self.env |= self.paced("folder", SIZE * (2 if self.keep == 1 else 1))
            self.env["LD_PRELOAD"] += f" {self.build}/paced.so"

    def start_cluster(self) -> None:
        for n in range(self.servers):
            self.data("server", n).mkdir()
            run("mount", "-t", "tmpfs", "-o", f"size={self.servers_room()},mode=700", "tmpfs", self.data("server", n))
        super().start_cluster()

    def servers_env(self, n: int) -> dict[str, str]:
        env: dict[str, str] = super().servers_env(n)
        env["LD_PRELOAD"] += f" {self.build}/paced.so"
        # It writes its share, and reads that back.
        return env | self.paced(f"server{n}", 2 * self.with_parity(SIZE) / self.servers)


class LongClients(Clients):
    sizes = {FILE: SIZE}
    saves_begun = 0

    def model(self, job: Job, random: Random) -> int:
        """Restarts, and then saves all of its state again and again. Gives the last status."""
        layout = self.layout(random, len(job.everybody), FILE, SIZE, True) | {"grain": "climate", "share": 1}
        status: int = self.read(job, random, FILE, layout=layout)
        while status != PEER_LOST and not self.world.ending.is_set():
            self.may_save(job.lane)
            self.saves_begun += 1
            number = self.newest[FILE] + 1
            status = job.call("save", FILE, number, SIZE, next(self.world.numbers), "plain", layout)["status"]
            self.saving.discard(job.lane)
            if status == OK:
                self.known[FILE][number] = SIZE
                self.newest[FILE] = number
            # The first saves are quick, since room is tight only once the file has all that it keeps.
            if self.newest[FILE] >= self.world.keep:
                self.world.pacing.touch()
            self.pause(random, 2)
        return status

    def lanes(self) -> list[tuple[Any, ...]]:
        return [(self.lane, FILE, self.model), (self.scales,)]


class LongNemesis(Nemesis):
    """One routine fault at a time, at any moment of a save. None of them excuses a refusal."""

    def aim(self, job: Job | None = None) -> None:
        """Returns at some moment of the next save, so that no save meets two scenarios."""
        begun = self.clients.saves_begun
        while self.clients.saves_begun == begun and not self.world.ending.wait(0.1):
            pass
        self.hold(0, SAVE_SECONDS)

    def trouble_jobs(self) -> None:
        """Faults of the job are scenarios here. At the usual rate no save would ever end."""

    def trouble_join(self, job: Job) -> None:
        """The ordinary check has these."""

    def strike_model(self, kinds: list[str]) -> None:
        self.aim()
        job = self.world.jobs[FILE]
        with job.in_fault:
            if job.joined:
                self.strike_job(job, self.random.choice(kinds), self.random)

    def delayed_job(self) -> None:
        self.strike_model(["pause-node", "cut-node", "reset"])

    def killed_job(self) -> None:
        self.strike_model(["kill-job", "kill-node"])

    def one_server_briefly(self) -> None:
        self.together([("server", *self.pick("server"), self.random.choice(["kill", "pause", "cut", "hang"]))], 3, 10)

    def two_outages_in_turn(self) -> None:
        """These faults have the role of a roll, so that the judge excuses nothing by them."""
        self.aim()
        for n in self.pick("server", 2):
            healed = self.begin("SIGKILL", "roll", number=n)
            self.world.kill_role("server", n)
            time.sleep(5)
            self.world.start_role("server", n)
            healed()
            time.sleep(2)

    def one_roll(self) -> None:
        self.roll(signal.SIGTERM, laps=1)

    def calm(self) -> None:
        self.hold(SAVE_SECONDS, 1.5 * SAVE_SECONDS)

    def deck(self) -> list[str]:
        on_servers = ["one_server_briefly", "two_outages_in_turn", "one_roll", "one_catalog_member"]
        return ["calm", "delayed_job", "killed_job"] + (on_servers if self.world.servers else [])

    def play(self) -> None:
        while not self.world.pacing.exists() and not self.world.ending.wait(0.5):
            pass
        super().play()

    def last_audit(self) -> None:
        self.world.pacing.unlink(missing_ok=True)
        super().last_audit()

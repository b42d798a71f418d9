"""Clients of maps and boxes, pins, `resume`, `sheaf copy` and held writes. The drills use them, and `--wide` gives them lanes."""
import json
import shutil
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

import content
import grids
from content import NOT_COMMITTED, OK, PEER_LOST
from load import SIZES, Clients, Job, status_in
from world import now

KEEP_EVERY = 4
MOST_PINS = 4
Layout = dict[str, Any]


class WideClients(Clients):
    def whole_layout(self, random: Random, job: Job, file: str, size: int = 0, **more: Any) -> Layout:
        """Every byte once, in equal shares of small pieces."""
        layout = self.layout(random, len(job.everybody), file, size or self.sizes[file], True, bool(job.mpi))
        return layout | {"grain": "climate", "deal": "turns", "share": 1} | more

    def save(self, job: Job, file: str, layout: Layout, mode: str = "plain", size: int = 0, **more: Any) -> int:
        """Saves the next number, and gives the status."""
        number = self.newest.get(file, 0) + 1
        size = size or layout["span"]
        status: int = job.call("save", file, number, size, next(self.world.numbers), mode, layout, **more)["status"]
        if status == OK:
            self.known.setdefault(file, {})[number] = size
            self.newest[file] = number
        return status

    def resume(self, job: Job, file: str, layout: Layout, **more: Any) -> int:
        is_array = layout["grain"] in grids.GRAINS
        mode = f"resume-{layout['grain']}" if is_array else "resume"
        answer = job.call("read", file, size=layout["span"] * is_array, mode=mode, layout=layout, **more)
        if answer["status"] in (OK, NOT_COMMITTED):
            self.newest[file] = answer["number"]
        return answer["status"]

    # Maps and boxes.

    def grid_layout(self, random: Random, job: Job, grain: str, **more: Any) -> Layout:
        layout = {"seed": random.getrandbits(32), "ranks": len(job.everybody), "span": SIZES["grid"], "grain": grain, "share": 1}
        return layout | {"shuffle": random.random() < 0.5} | more

    def load_grid(self, job: Job, random: Random, grain: str) -> int:
        layout = self.grid_layout(random, job, grain, overlap=True)
        answer = job.call("read", "grid", size=SIZES["grid"], mode=grain, layout=layout)
        if answer["status"] == OK:
            self.newest["grid"] = answer["number"]
        return answer["status"]

    def mesh_model(self, job: Job, random: Random) -> int:
        status = OK
        for _ in self.turns(random):
            status = self.load_grid(job, random, random.choice(grids.GRAINS))
            if status != PEER_LOST:
                self.may_save(job.lane)
                grain = random.choice(grids.GRAINS)
                bad = "overlap" if grain == "map" and random.random() < 0.05 else None
                status = self.save(job, "grid", self.grid_layout(random, job, grain, share=random.choice([1, 1, 0.6]), bad=bad), grain)
                self.saving.discard(job.lane)
            if status == PEER_LOST:
                break
            self.pause(random, 1)
        return status

    def resumer(self, job: Job, random: Random) -> int:
        status = OK
        for _ in self.turns(random):
            file = random.choice(["solo", "rival", "layered", "kept", "grid"])
            if file == "grid":
                layout = self.grid_layout(random, job, random.choice(grids.GRAINS))
            else:
                layout = self.layout(random, len(job.everybody), file, self.sizes[file] // 2, False)
            status = self.resume(job, file, layout)
            if status == PEER_LOST:
                break
            self.pause(random, 0.8)
        return status

    # Pins.

    def save_kept(self, job: Job, random: Random) -> int:
        return self.save(job, "kept", self.whole_layout(random, job, "kept"), keep_every=int(job.env.get("SHEAF_KEEP_EVERY", 0)))

    def change_kept(self, verb: str, number: int, job: Job | None = None) -> int | None:
        """Pins, unpins, goes back, or removes one checkpoint, by a call of the job if there is one."""
        if job:
            return job.call(verb, "kept", number)["status"]
        words = {"back": ["rm", "kept", "--after"], "drop": ["rm", "kept", "--checkpoint"]}.get(verb, [verb, "kept"])
        return (self.command(verb, "kept", [*words, number], number) or {}).get("status")

    def keeper(self, job: Job, random: Random) -> int | None:
        status = None
        for _ in self.turns(random):
            self.may_save(job.lane)
            listed = [number for number, _ in self.list("kept")]
            verb = random.choice(["save"] * 5 + ["pin", "pin", "unpin", "unpin", "drop", "back", "numbers", "copy"])
            if len(listed) > self.world.keep + MOST_PINS:
                status = self.change_kept(random.choice(["unpin", "drop"]), random.choice(listed[:-1]))
            elif verb == "save" or not listed:
                status = self.save_kept(job, random)
            elif verb == "numbers":
                status = job.call(verb, "kept")["status"]
            elif verb == "copy":
                self.copy_in()
            else:
                status = self.change_kept(verb, random.choice(listed), job if verb != "drop" and random.random() < 0.5 else None)
            self.saving.discard(job.lane)
            if status == PEER_LOST:
                break
            self.pause(random, 0.4)
        return status

    # `sheaf copy`. Its other store is a folder that no fault hits.

    def new_folder(self) -> tuple[Path, dict[str, str]]:
        folder = self.world.scratch / "work" / f"folder{next(self.world.numbers)}"
        folder.mkdir()
        return folder, {"SHEAF_STORE": str(folder)}

    def copy_in(self) -> None:
        """Copies the next checkpoint of `kept` into the store."""
        world = self.world
        folder, env = self.new_folder()
        size, tag, number = SIZES["kept"], next(world.numbers), self.newest["kept"] + 1
        image = folder.with_suffix(".image")
        content.Image([0], [tag]).read(content.whole(size)).tofile(image)
        if world.sheaf("import", image, "kept", "--checkpoint", number, env=env)[0] == 0:
            words = ["copy", "kept", "--to", world.env["SHEAF_STORE" if world.folder else "SHEAF_CLUSTER"]]
            self.command("import", "kept", words, number, world.env | {"SHEAF_CLUSTER": ""} | env, size=size, tag=tag, is_copy=True)
        image.unlink()
        shutil.rmtree(folder)

    def copy_out(self, file: str, number: int = 0) -> None:
        """Whatever the command says, the call has succeeded if the archive has a checkpoint afterwards."""
        world = self.world
        folder, env = self.new_folder()
        id = next(world.numbers)
        world.note("call", call=id, job=None, verb="archive", file=file, number=number)
        entered = now()
        code, _, errors = world.sheaf("copy", file, "--to", folder, *(["--checkpoint", number] if number else []))
        answer = {"entered": entered, "returned": now(), "error": errors[-600:], "status": status_in(errors), "number": number}
        with world.mains:
            found = self.archived(file, folder, env, is_expected=code == 0)
        if found or code == 1:
            world.note("answer", call=id, rank=0, has_ended_well=code == 0, **answer | found)
        elif code is None:
            world.note("stuck", call=id, ranks=[0])
        else:
            world.note("death", call=id, rank=0)
        shutil.rmtree(folder)

    def archived(self, file: str, folder: Path, env: dict[str, str], is_expected: bool) -> dict[str, Any]:
        code, out, _ = self.world.sheaf("ls", file, "--json", env=env)
        listed = json.loads(out)["files"][0]["checkpoints"] if code == 0 else []
        if not listed and not is_expected:
            return {}
        image = folder / "image"
        data = image.read_bytes() if self.world.sheaf("export", file, image, env=env)[0] == 0 else b""
        found = {"status": OK, "number": listed[-1]["number"] if listed else -1}
        found["archived"] = [{"pin": one.get("pinned"), "arrays": len(one["arrays"])} for one in listed]
        return found | content.summary(data, content.whole(len(data)))

    def archivist(self) -> None:
        random = self.world.random("archivist")
        while not self.world.ending.is_set():
            self.copy_out(*self.pick(random, ["solo", "rival", "back", "layered", "named", "grid", "kept", "stored", "fields"]))
            self.pause(random, 1.5)

    # Held writes.

    def write_fields(self, job: Job, random: Random, size: int, mode: str = "") -> dict[str, Any] | None:
        """Opens `fields`, and writes all of it as several variables. Gives the arguments of its close, if it is open."""
        layout = self.whole_layout(random, job, "fields", size)
        save = {"size": size, "tag": next(self.world.numbers), "mode": f"together-fields{mode}", "layout": layout}
        return save if job.call("write", "fields", **save)["number"] else None

    def peek(self, job: Job, random: Random, save: dict[str, Any], mode: str) -> None:
        """Reads other ranks' writes through the open handle."""
        job.call("peek", "fields", mode=mode, layout=self.whole_layout(random, job, "fields", save["size"], grain="pages"), of=save["tag"])

    def fields_model(self, job: Job, random: Random) -> None:
        for _ in self.turns(random):
            self.may_save(job.lane)
            size = SIZES["fields"] * random.choice([1, 1, 6])
            if save := self.write_fields(job, random, size, random.choice(["", "", "-twice", "-sync", "-afresh"])):
                self.pause(random, 0.3)
                if random.random() < 0.5:
                    self.peek(job, random, save, random.choice(["alone", "together"]))
                self.newest["fields"] += job.call("close", "fields", **save)["status"] == OK
            self.saving.discard(job.lane)
            self.pause(random, 1)

    def lanes(self) -> list[tuple[Any, ...]]:
        if not self.world.options.wide:
            return super().lanes()
        keeper = partial(self.lane, settings={"SHEAF_KEEP_EVERY": str(KEEP_EVERY)})
        lanes = [(self.lane, "mesh", self.mesh_model), (self.lane, "resumer", self.resumer), (keeper, "keeper", self.keeper)]
        lanes += [(partial(self.lane, mpi=mpi), f"fields-{mpi}", self.fields_model) for mpi in self.world.options.mpis]
        return [*super().lanes(), *lanes, (self.archivist,)]

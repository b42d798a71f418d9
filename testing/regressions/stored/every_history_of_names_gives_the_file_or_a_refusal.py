#!/usr/bin/python3
"""Rows 138 and 230. Random histories of saves and kills under SHEAF_FILES, between which the model or its script copies, moves and removes
files. Every read, by MPI-IO, C or Fortran, must give what it gives without Sheaf, or be refused with a reason. A path that is empty may
also give the last save that was made there. One to which nothing has been copied or moved must not be refused.
SEEDS=FIRST:END chooses other histories."""
import os
import random
import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rotating import PROGRAM, Chain
from steps import HERE, SCRATCH, Cluster, compiled, layer, require, verdict

FORTRAN = compiled(HERE / "reads_old.f90", "-w", cc="mpif90.mpich")
# A launcher may drop the last words of a job that is killed.
LOGGED = SCRATCH / "logged"
LOGGED.write_text('#!/bin/sh\nexec "$@" >> out 2>> err\n')
LOGGED.chmod(0o755)
SEEDS = range(*map(int, os.environ.get("SEEDS", "0:28").split(":")))
STORED, NAMES = ["A/rst", "B/rst"], ["A/rst", "B/rst", "A/previous"]
READS = ("show", "look", "read")
# The store's refusals name the checkpoint and what else is at the path. So do those of a file that has none.
REASON = r"is checkpoint \d|is no checkpoint's|ordinary file|has none of the|store has none|sheaf import|has not ended well"


class History:
    """`stages` has pairs of a kind and its words. `files` is what a plain file system has, `saved` the last save of each name,
    and `touched` the names that have been given another file."""

    def __init__(self, seed):
        self.dice, self.files, self.saved, self.letters = random.Random(seed), {}, {}, iter("abcdefghijklmnopqrstuvwxyz")
        self.touched = set()
        self.stages, self.backup = [("job", [self.save("A/rst")] + [self.save() for _ in range(self.dice.randrange(4))])], None
        for _ in range(3):
            acts = [self.act() for _ in range(self.dice.choice([0, 1, 1, 2]))]
            # A script that exports LD_PRELOAD has the layer in its `cp` and `mv` too.
            self.stages.append((self.dice.choice(["script", "script with the layer"]), " && ".join(["true", *acts])))
            steps = [step for _ in range(self.dice.randint(1, 4)) for step in self.steps()]
            self.stages.append(("job", steps + [("crash", None)] * (self.dice.random() < 0.3)))
        self.stages.append(("fortran", [self.read("open", name) for name in NAMES]))
        self.stages.append(("job", [self.read("show", name) for name in NAMES]))

    def save(self, name=None):
        name, letter = name or self.dice.choice(STORED), next(self.letters)
        verb = self.dice.choice(["save", "over"] if name in self.files else ["save", "short", "short", "new"])
        self.files[name] = self.saved[name] = letter * (4 if verb == "short" else 6)
        return f"{verb},{name},{letter}", name in self.touched

    def read(self, verb, name):
        return f"{verb},{name}", (self.files.get(name), self.saved.get(name), name in self.touched)

    def pair(self):
        source = self.dice.choice(sorted(self.files))
        return source, self.dice.choice([name for name in NAMES if name != source])

    def steps(self):
        roll = self.dice.random()
        if roll < 0.3 or not self.files:
            return [self.save()]
        if roll < 0.6:
            return [self.read(self.dice.choice(READS), self.dice.choice(NAMES))]
        source, target = self.pair()
        if roll < 0.75:
            del self.files[source]
            step = f"unlink,{source}"
        else:
            target = "A/previous" if source in STORED and roll < 0.95 else target
            self.files[target] = self.files.pop(source)
            self.touched.add(target)
            step = f"rename,{source},{target}"
        return [(step, None)] + ([self.save(source)] if source in STORED and self.dice.random() < 0.8 else [])

    def act(self):
        kind = self.dice.choice(["cp", "cp -a", "mv", "mv", "rm", "stage", "back up", "restore"])
        if kind == "restore" and self.backup:
            self.files |= self.backup
            self.touched.add("A/rst")
            return "cp -a --remove-destination backup/. A/"
        if not self.files:
            return "true"
        source, target = self.pair()
        if kind == "stage" and "B/rst" in self.files:
            self.files["A/rst"] = self.files.pop("B/rst")
            self.touched.add("A/rst")
            return "cp -a --remove-destination B/* A/ && rm -rf B/*"
        if kind in ("back up", "restore", "stage"):
            self.backup = {name: it for name, it in self.files.items() if name.startswith("A/")}
            return "rm -rf backup && cp -a A backup"
        if kind == "rm":
            del self.files[source]
            return f"rm -f {source}"
        self.files[target] = self.files.pop(source) if kind == "mv" else self.files[source]
        self.touched.add(target)
        return f"rm -f {target} && {kind} {source} {target}"


def follow(seed, route):
    """Yields a word for each read, and for a refused save. It ends once Sheaf has rightly parted from a plain file system."""
    chain = Chain(route, cluster)
    chain.shell("mkdir A B")
    for kind, steps in History(seed).stages:
        if kind.startswith("script"):
            with_layer = kind != "script" and route != "plain"
            settings = [f"{name}='{value}'" for name, value in (chain.env | {"LD_PRELOAD": layer("mpich")}).items()]
            chain.shell(f"export {' '.join(settings)}; {steps}" if with_layer else steps)
            continue
        words = " ".join(step.removeprefix("open,") for step, _ in steps)
        chain.shell(": > out && : > err")
        chain.job(f"{FORTRAN if kind == 'fortran' else PROGRAM} {words}", LOGGED, may_fail=True)
        printed, chain.said = (chain.dir / "out").read_text().split(), (chain.dir / "err").read_text()
        reads = [(step, *due) for step, due in steps if isinstance(due, tuple)]
        has_failed = chain.status == 3 or (chain.status != 0) != ("crash" in words)
        for (step, due, last, is_touched), found in zip(reads, printed, strict=False):
            found, _, parts = found.replace("cold", "missing").partition(":")
            # Only a flat file can be read without MPI-IO, or by another name.
            needs_flat = step.startswith(("read", "open")) or step.endswith("previous")
            may_be_refused = route != "flat" and needs_flat or not step.endswith("previous") and (is_touched or not due)
            if found == "refused" and may_be_refused and re.search(REASON, chain.said):
                yield "refused"
            elif found == (due or "missing"):
                yield "right"
            elif due or found != last:
                yield f"WRONG: {route}, seed {seed}: {step} gives {found} for {due}, in `{words}`: {chain.said[-200:]!r}"
            if not due and found != "missing":
                return
            if due and parts and int(parts) != len(due):
                yield f"WRONG: {route}, seed {seed}: {step} has {parts} parts for {due}"
        if has_failed:
            is_excused = any(due is True for _, due in steps) and re.search(REASON, chain.said)
            yield "refused" if is_excused else f"WRONG: {route}, seed {seed}: `{words}` fails: {chain.said[-300:]!r}"
            return
        require(len(printed) == len(reads), f"{route}, seed {seed}: `{words}` has printed {printed}")


ROUTES = ("plain", "flat", "segments", "servers")
with Cluster(servers=4, aggregators=1) as cluster, ThreadPoolExecutor(4) as threads:
    runs_of = {route: threads.map(lambda seed, route=route: list(follow(seed, route)), SEEDS) for route in ROUTES}
    counts = {route: Counter(word for words in runs_of[route] for word in words) for route in ROUTES}
require(set(counts["plain"]) == {"right"}, f"it goes wrong without Sheaf: {counts['plain']}")
wrong = [word for route in ROUTES for word in counts[route] if word.startswith("WRONG")]
verdict(not wrong, f"{len(wrong)} wrong: " + "; ".join(wrong[:6]) if wrong else str({route: dict(counts[route]) for route in ROUTES}))

#!/usr/bin/python3
"""Rows 138 and 230. Random histories of saves and kills under SHEAF_FILES, between which the model or its script copies, moves and removes
files. Every read, by MPI-IO, C or Fortran, must give what it gives without Sheaf, or be refused with a reason. A path that is empty may
also give the last save that was made there. SEEDS=FIRST:END chooses other histories."""
import random
import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rotating import *

FORTRAN = compiled(HERE / "reads_old.f90", "-w", cc="mpif90.mpich")
SEEDS = range(*map(int, os.environ.get("SEEDS", "0:28").split(":")))
STORED, NAMES = ["A/rst", "B/rst"], ["A/rst", "B/rst", "A/previous"]
READS = ("show", "look", "read")
# The store's refusals name the checkpoint and what else is at the path. So do those of a file that has none.
REASON = r"is checkpoint \d|is no checkpoint's|ordinary file|has none of the|store has none|sheaf import|has not ended well"


class History:
    """`stages` has pairs of a kind and its words. `files` is what a plain file system has, and `saved` the last save of each name."""

    def __init__(self, seed):
        self.dice, self.files, self.saved, self.letters = random.Random(seed), {}, {}, iter("abcdefghijklmnopqrstuvwxyz")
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
        return f"{verb},{name},{letter}", None

    def read(self, verb, name):
        return f"{verb},{name}", (self.files.get(name), self.saved.get(name))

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
            step = f"rename,{source},{target}"
        return [(step, None)] + ([self.save(source)] if source in STORED and self.dice.random() < 0.8 else [])

    def act(self):
        kind = self.dice.choice(["cp", "cp -a", "mv", "mv", "rm", "stage", "back up", "restore"])
        if kind == "restore" and self.backup:
            self.files |= self.backup
            return "cp -a --remove-destination backup/. A/"
        if not self.files:
            return "true"
        source, target = self.pair()
        if kind == "stage" and "B/rst" in self.files:
            self.files["A/rst"] = self.files.pop("B/rst")
            return "cp -a --remove-destination B/* A/ && rm -rf B/*"
        if kind in ("back up", "restore", "stage"):
            self.backup = {name: it for name, it in self.files.items() if name.startswith("A/")}
            return "rm -rf backup && cp -a A backup"
        if kind == "rm":
            del self.files[source]
            return f"rm -f {source}"
        self.files[target] = self.files.pop(source) if kind == "mv" else self.files[source]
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
        printed = chain.job(words, FORTRAN if kind == "fortran" else PROGRAM, may_fail=True).split()
        reads = [(step, *due) for step, due in steps if due]
        has_failed = chain.status == 3 or (chain.status != 0) != ("crash" in words)
        for (step, due, last), found in zip(reads, printed):
            found, _, parts = found.replace("cold", "missing").partition(":")
            if found == "refused" and re.search(REASON, chain.said):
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
            yield "refused" if re.search(REASON, chain.said) else f"WRONG: {route}, seed {seed}: `{words}` fails: {chain.said[-300:]!r}"
            return
        require(len(printed) == len(reads), f"{route}, seed {seed}: `{words}` has printed {printed}")


ROUTES = ("plain", "flat", "segments", "servers")
with Cluster(servers=4, aggregators=1) as cluster, ThreadPoolExecutor(4) as threads:
    runs_of = {route: threads.map(lambda seed, route=route: list(follow(seed, route)), SEEDS) for route in ROUTES}
    counts = {route: Counter(word for words in runs_of[route] for word in words) for route in ROUTES}
require(set(counts["plain"]) == {"right"}, f"it goes wrong without Sheaf: {counts['plain']}")
wrong = [word for route in ROUTES for word in counts[route] if word.startswith("WRONG")]
# To refuse everything would be no way to pass.
wrong += [f"{route} refuses most reads" for route in ROUTES if counts[route]["right"] < counts[route]["refused"]]
verdict(not wrong, f"{len(wrong)} wrong: " + "; ".join(wrong[:6]) if wrong else str({route: dict(counts[route]) for route in ROUTES}))

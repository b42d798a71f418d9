"""Drives restarting.c, a model that saves or loads one number, and collects what goes wrong."""
import json
import sys
from collections import namedtuple
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import client, run, verdict

MODEL = client(Path(__file__).resolve().parent / "restarting.c")
Answer = namedtuple("Answer", "status step size message")
checked = []


def answers(printed):
    fields = [line.split(" ", 3) for line in printed.splitlines()]
    return [Answer(*map(int, line[:3]), line[3]) for line in fields]


def model(store, *words, **env):
    """What a job of one rank answers."""
    [answer] = answers(run(MODEL, *words, **store.env | env))
    return answer


def kept(store):
    """The numbers of each file's checkpoints."""
    files = json.loads(store.sheaf("ls", "--json").stdout)["files"]
    return {file["name"]: [checkpoint["number"] for checkpoint in file["checkpoints"]] for file in files}


def check(what, found, wanted):
    checked.append(None if found == wanted else f"{what}: {found}, and not {wanted}")


def conclude():
    wrong = [mistake for mistake in checked if mistake]
    verdict(not wrong, "; ".join([f"{len(wrong)} of {len(checked)} checks fail", *wrong]))

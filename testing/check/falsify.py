"""The self-test's second half. What the drills have recorded is falsified, and the judge must find a broken row or a missed goal."""
import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

import goals
from content import CONFLICT, CORRUPT, EXPIRED, INVALID, NOT_COMMITTED, OK
from judge import ROWS, Judge
from record import Call, Record, events_of
from world import BACKENDS

Event = dict[str, Any]
Falsify = Callable[[Record], bool]


def change(is_meant: Callable[[Call], Any], **fields: Any) -> Falsify:
    """Changes every answer of the calls that are meant. A field may be a function of the answer."""
    def falsify(record: Record) -> bool:
        calls = [call for call in record.calls if is_meant(call)]
        for answer in (answer for call in calls for answer in call.answers.values()):
            answer |= {name: value(answer) if callable(value) else value for name, value in fields.items()}
        return bool(calls)
    return falsify


def change_events(kind: str, **fields: Any) -> Falsify:
    def falsify(record: Record) -> bool:
        for event in record.events[kind]:
            event |= fields
        return bool(record.events[kind])
    return falsify


def call_is(verb: str, file: str = "", status: int = OK, **fields: Any) -> Callable[[Call], bool]:
    def is_meant(call: Call) -> bool:
        has_fields = all(call.event.get(name) == value for name, value in fields.items())
        return (call.verb, call.status) == (verb, status) and (call.file or "").startswith(file) and has_fields
    return is_meant


def flipped(answer: Event) -> int:
    return answer["digest"] ^ 1


def without_pins(reason: str) -> Callable[[Event], list[Any]]:
    return lambda answer: [pin for pin in answer["pins"] if pin[1] != reason]


def only_pinned(answer: Event) -> list[Any]:
    """What is left if pins count towards `keep`."""
    return [one for one in answer["listed"] if one[0] in dict(answer["pins"])]


def with_number_2(answer: Event) -> list[int]:
    return sorted({2, *answer["numbers"]})


RESUME = call_is("read", "chain", mode="resume")
# What is falsified, and the row that must then be broken or the way that must be missed.
CASES: list[tuple[str, Falsify, goals.Goal]] = [
    ("a load by a map has a wrong cell", change(call_is("read", "grid", mode="map"), digest=flipped), 64),
    ("a load of a box has a wrong cell", change(call_is("read", "grid", mode="box"), digest=flipped), 64),
    ("a load writes in a halo", change(call_is("read", "grid", mode="box"), touched=8), 11),
    ("a cell that is owned twice is saved", change(call_is("save", "grid", INVALID), status=OK), 5),
    ("a save by a map inherits", lambda record: change_mode(record, "map", "box"), 65),
    ("a pinned checkpoint expires", change(call_is("read", "kept", number=1), status=EXPIRED), 241),
    ("a pin is forgotten", change(call_is("ls", "kept"), pins=without_pins("by_hand")), 241),
    ("pins count towards keep", change(call_is("ls", "kept"), listed=only_pinned), 241),
    ("a job goes back past a pin", change(lambda call: call.job and call_is("back", "kept", CONFLICT)(call), status=OK), 241),
    ("a multiple is not pinned", change(call_is("ls", "kept"), pins=without_pins("keep_every")), 242),
    ("a multiple expires", change(call_is("read", "kept", number=4), status=EXPIRED), 242),
    ("the newest is removed", change(call_is("drop", "kept", INVALID), status=OK), 242),
    ("a removed checkpoint was never committed", change(call_is("read", "kept", EXPIRED, number=2), status=NOT_COMMITTED), 242),
    ("a removed checkpoint is still listed", change(call_is("numbers", "kept"), numbers=with_number_2), 242),
    ("ranks get different lists", change(call_is("numbers"), numbers=lambda answer: answer["numbers"][answer["rank"] :]), 245),
    ("a resume loads the damaged checkpoint", change(RESUME, number=3), 243),
    ("a resume gives up at damage", change(RESUME, status=CORRUPT), 243),
    ("a resume starts from nothing", change(call_is("read", "grid", mode="resume-map"), status=NOT_COMMITTED), 243),
    ("a first resume is an error", change(call_is("read", "chain", NOT_COMMITTED), error="no checkpoint"), 243),
    ("a resume removes a checkpoint", change(call_is("numbers", "chain"), numbers=[1, 2]), 243),
    ("the save after a resume inherits damage", change(call_is("read", "chain", mode="plain"), digest=flipped), 244),
    ("nothing is set aside", change_events("resumed", set_aside=[]), 244),
    ("a copy has a wrong byte", change(call_is("archive"), digest=flipped), 291),
    ("a copy has another number", change(call_is("archive"), number=99), 291),
    ("a copy is not pinned", change(call_is("archive", "solo"), archived=[{"pin": None, "arrays": 0}]), 291),
    ("a copy lacks its array", change(call_is("archive", "grid"), archived=[{"pin": "by_hand", "arrays": 0}]), 291),
    ("a held write is not seen", change(call_is("peek"), digest=flipped), 140),
    ("a spoiled stripe was confirmed", change(call_is("read", "spoiled"), status=CORRUPT), 2),
    ("a stale aggregator changes a byte", change(call_is("read", "gated"), digest=flipped), 14),
    ("a restart on another grid has a wrong byte", change(call_is("read", "spread"), digest=flipped), 8),
    ("no server reads back early", change_events("mark", name="waiting"), "saves read back beside the transfer"),
    ("no stripe is spoiled", change_events("mark", name="waiting"), "saves that met a spoiling disk"),
    ("no rank writes a strand", change(call_is("save"), written=0, sent=0), "saves in strands"),
    ("no rank reads a strand", change(call_is("read"), read=0, received=0), "reads by the ranks"),
    ("no letter is relayed", change(call_is("read"), sent=0), "scattered reads with relays"),
    ("no write is held", change(call_is("write"), written=lambda answer: answer["bytes"]), "collective writes that ranks held"),
    ("MPI's ranks store nothing", change(lambda call: call.mpi, written=0, sent=0), "closes of bytes that each rank stored"),
]


def change_mode(record: Record, old: str, new: str) -> bool:
    """The judge then expects the other rule of inheritance, which the recorded bytes contradict."""
    saves = [call for call in record.calls if call.verb == "save" and call.mode == old]
    for save in saves:
        save.event["mode"] = new
    return bool(saves)


def drills_in(path: Path) -> list[Event]:
    """The record up to the random load."""
    events = events_of(path)
    return events[: next(index for index, event in enumerate(events) if event["event"] == "drilled")]


def is_caught(events: list[Event], falsify: Falsify, goal: goals.Goal) -> bool | None:
    """None if this record has no such call, or no such goal."""
    copy = json.loads(json.dumps(events))
    record = Record(copy)
    is_wanted = any(goal in wanted for wanted in record.events["goals"][0]["drills"].values())
    if not is_wanted or not falsify(record):
        return None
    judge = Judge(copy)
    return bool(judge.broken[goal]) if isinstance(goal, int) else any(goal in lacking for lacking in judge.missed().values())


def drills_not_needed(events: list[Event]) -> list[str]:
    """Those whose goals count as reached although the record ends before they begin."""
    starts = {event["name"]: index for index, event in reversed(list(enumerate(events))) if event["event"] == "drill"}
    return [name for name, start in starts.items() if name not in Judge(events[:start]).missed()]


def rows_without_a_drill() -> list[int]:
    wanted = set()
    for backend in BACKENDS:
        has_servers = backend not in ("segments", "flat")
        world = {"backend": backend, "servers": 6 * has_servers, "aggregators": 3 * (has_servers and "in-job" not in backend)}
        drills = goals.drills_of(world, has_mpi=True, has_power_switch=True, is_heavy=False, is_thorough=False)
        wanted.update(*drills.values())
    return [row for row in ROWS if row not in wanted]


def run(paths: list[Path]) -> bool:
    records = [drills_in(path) for path in paths]
    is_sound = not any(any(judge.broken.values()) or judge.missed() for judge in map(Judge, records))
    print(f"the drills' own records {'pass' if is_sound else 'DO NOT PASS'}")
    missed = 0
    for what, falsify, goal in CASES:
        verdicts = {is_caught(events, falsify, goal) for events in records} - {None}
        print(f"{'caught' if verdicts == {True} else 'MISSED'}: {what} ({goal})", flush=True)
        missed += verdicts != {True}
    print(f"{len(CASES) - missed} of {len(CASES)} falsified drills were caught")
    needless = sorted({name for events in records for name in drills_not_needed(events)})
    print(f"drills that could be left out unnoticed: {needless or 'none'}")
    print(f"rows that no drill must reach: {rows_without_a_drill() or 'none'}")
    return is_sound and not missed and not needless and not rows_without_a_drill()

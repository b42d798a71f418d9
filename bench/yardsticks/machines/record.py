"""Boils one machine's logs of one line down to a record of a few KB, which table.py reads."""
import json
import lzma
import math
from collections import Counter, defaultdict
from dataclasses import dataclass
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Any

from samples import COLUMNS

Record = dict[str, Any]

SUFFIX = ".json.xz"
# Times of requests are counted in buckets, each this much longer than the last, from a microsecond on.
BUCKET_RATIO = 1.05
# What a node has asked for is marked in steps of this many seconds, and summed over STEPS_IN_BIN of them.
STEP, STEPS_IN_BIN = 0.005, 100
ASKED = ("nobody", "servers", "nodes", "both")
MOST_MESSAGES = 400


@dataclass
class Request:
    kind: str
    host: str
    start: float
    seconds: float
    size: int
    is_answered: bool


def seconds_of(bucket: float) -> float:
    return float(BUCKET_RATIO**bucket / 1e6)


def summarise(requests: list[Request]) -> Record:
    """The times of each kind of request, and for those with bulk data also the count, bytes and seconds of each peer."""
    kinds: Record = {}
    peers: dict[str, list[float]] = defaultdict(lambda: [0, 0, 0])
    for request in requests:
        kind = kinds.setdefault(request.kind, {"times": Counter(), "unanswered": 0, "bytes": 0, "first": math.inf, "last": 0})
        kind["times"][round(math.log(max(request.seconds * 1e6, 1), BUCKET_RATIO))] += 1
        kind["unanswered"] += not request.is_answered
        kind["bytes"] += request.size
        kind["first"] = min(kind["first"], request.start)
        kind["last"] = max(kind["last"], request.start + request.seconds)
        if request.size:
            peers[request.host] = [a + b for a, b in zip(peers[request.host], (1, request.size / 1e6, request.seconds), strict=True)]
    return {"kinds": kinds, "peers": {host: [round(number, 2) for number in sums] for host, sums in peers.items()}}


def asked(requests: list[Request], servers: set[str], start: float, end: float) -> list[list[int]]:
    """For each bin from `start` on, in how many steps bulk data was on its way from or to each of ASKED."""
    steps = math.ceil((end - start) / STEP)
    marks = [bytearray(steps), bytearray(steps)]
    for request in requests:
        if request.size:
            first, last = (min(max(round((at - start) / STEP), 0), steps) for at in (request.start, request.start + request.seconds))
            marks[request.host not in servers][first:last] = b"\1" * (last - first)
    states = bytes(server + 2 * node for server, node in zip(*marks, strict=True))
    return [[states.count(state, at, at + STEPS_IN_BIN) for state in range(len(ASKED))] for at in range(0, steps, STEPS_IN_BIN)]


def digest(lines: list[str], servers: set[str]) -> Record:
    """What Sheaf's processes have logged."""
    requests, tasks, span = [], [], None
    messages: list[Record] = []
    for line in lines:
        try:
            entry = json.loads(line)
            if "returned" in entry:
                # A machine that plays several nodes has entered and returned when the last of them has.
                span = {name: max(entry[name], (span or entry)[name]) for name in ("entered", "returned")}
                continue
            fields, at = entry["fields"], datetime.fromisoformat(entry["timestamp"]).timestamp()
        except (ValueError, KeyError, TypeError):
            messages.append({"message": line[:500]})
            continue
        if "request" in fields:
            if "to" in fields:
                host, seconds = fields["to"].rpartition(":")[0], fields["seconds"]
                requests.append(Request(fields["request"], host, at - seconds, seconds, fields["bytes"], fields["answered"]))
        elif fields.get("event") == "task":
            tasks.append([round(at, 2), fields.get("worker"), round(fields["to_seconds"] - fields["from_seconds"], 2), fields["bytes"]])
        else:
            messages.append({"time": round(at, 2), "level": entry["level"], **fields})
    if span:
        # The benchmark's drivers make calls of their own, before and after.
        tasks = [task for task in tasks if span["entered"] <= task[0] - task[2] and task[0] <= span["returned"]]
    events = Counter(message["event"] for message in messages if "event" in message)
    record: Record = {"span": span, "tasks": tasks, "events": events, "messages": messages}
    if requests:
        start, end = (span["entered"], span["returned"]) if span else (requests[0].start, requests[-1].start + requests[-1].seconds)
        requests = [request for request in requests if start <= request.start <= end]
        record |= summarise(requests) | {"asked_from": start, "asked": asked(requests, servers, start, end)}
    return record


def differences(lines: list[str]) -> list[list[int]]:
    """Samples as columns of differences, which compress well."""
    rows = (line.split() for line in lines if line[:1].isdigit())
    # The log is emptied while the sampler writes, so a line may be torn.
    columns = zip(*(map(int, row) for row in rows if len(row) == len(COLUMNS)), strict=True)
    return [[b - a for a, b in pairwise((0, *column))] for column in columns]


def write(record: Record, folder: Path, room: int) -> None:
    """Adds it to `folder`, and removes the oldest records there until all take at most `room` bytes."""
    messages, kept = record["messages"], MOST_MESSAGES
    while True:
        if len(messages) > kept:
            record["messages"] = messages[: kept // 2] + messages[-kept // 2 :]
        packed = lzma.compress(json.dumps(record, separators=(",", ":")).encode(), preset=2)
        if len(packed) <= room or kept < 20:
            break
        kept //= 2
    folder.mkdir(parents=True, exist_ok=True)
    older = sorted(folder.glob(f"*{SUFFIX}"), key=lambda path: path.stat().st_mtime)
    while older and len(packed) + sum(path.stat().st_size for path in older) > room:
        older.pop(0).unlink()
    (folder / f"{record['label']}{SUFFIX}").write_bytes(packed)


def unpack(packed: bytes) -> Record:
    record: Record = json.loads(lzma.decompress(packed))
    return record

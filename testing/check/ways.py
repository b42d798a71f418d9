"""Which ways the calls of a record took. That is told from what the kernel counted for each rank, and not from what Sheaf says."""
from collections import Counter
from collections.abc import Iterator

from content import NO_SPACE, OK, UNAVAILABLE
from record import Call, Record, touches

MiB = 1 << 20
# The root has three links for each of its 32 children in the tree of leaders.
TREE_LINKS = 96


def has_busy_node(call, nodes, counters):
    """Whether two ranks of one node each moved about as much as they hold. Without strands or fillers, only its leader does."""
    def is_busy(answer):
        return sum(answer.get(counter, 0) for counter in counters) >= max(MiB, 0.9 * answer["bytes"])

    busy = Counter(nodes[rank] for rank, answer in call.answers.items() if is_busy(answer))
    return max(busy.values(), default=0) > 1


def ways_of(call, job, world):
    nodes, answers = job["nodes"], call.answers.values()
    if call.mode == "own":
        yield "saves of differing lists"
    if world["aggregators"] or "SHEAF_SHARED_WINDOWS" in job["settings"]:
        return
    if call.verb == "save" and has_busy_node(call, nodes, ("written", "sent")):
        yield "saves in strands"
    if call.verb == "read" and has_busy_node(call, nodes, ("read", "received")):
        yield "reads by the ranks"
    # A read by ranges sends each byte at most once, and a few lists.
    wanted = sum(answer["bytes"] for answer in answers)
    if call.verb == "read" and wanted > 8 * MiB and sum(answer.get("sent", 0) for answer in answers) > 1.02 * wanted:
        yield "scattered reads with relays"
    # A root that gives out all tasks itself has a further link to every node.
    needs_every_node = call.verb == "save" and all(answer["bytes"] for answer in answers)
    if needs_every_node and max(nodes) >= 64 and 0 < call.answers.get(0, {}).get("links", 0) < TREE_LINKS + max(nodes):
        yield "calls through deputies"


def moved_by(answer: dict[str, int]) -> int:
    """A write to a socket may be in both counts."""
    return max(answer["written"], answer["sent"])


def ways_through_mpi(call: Call) -> Iterator[str]:
    if call.verb == "write" and "fields" in call.mode and len(call.answers) > 1:
        if all(moved_by(answer) < answer["bytes"] / 4 for answer in call.answers.values()):
            yield "collective writes that ranks held"
    if call.verb == "close" and "fields" in call.mode and len(call.answers) == len(call.write.answers) > 1:
        writes = call.write.answers
        if all(moved_by(writes[rank]) + moved_by(close) >= 0.9 * writes[rank]["bytes"] >= MiB for rank, close in call.answers.items()):
            yield "closes of bytes that each rank stored"


def ways_of_read(call: Call, save: Call, nodes: list[int], savers: list[int]) -> Iterator[str]:
    """These follow from the shapes of the two calls alone."""
    plural = {"map": "maps", "box": "boxes"}
    if call.is_load and save.mode in plural:
        yield f"{plural[save.mode]} loaded by {plural[call.layout['grain']]}"
    if call.layout != save.layout and max(savers) >= 16:
        yield "restarts from over 16 nodes"
    if max(nodes) == 0 and 1 < len(nodes) != len(savers) and call.layout["share"] == 1:
        yield "restarts of one node on another grid"


def ways_of_save(call: Call, record: Record) -> Iterator[str]:
    """The marks are those of gated.c."""
    marks = {event["name"] for event in record.events["mark"] if call.start < event["time"] < call.last}
    if "read-early" in marks:
        yield "saves read back beside the transfer"
    if any(event["name"] == "spoiled" and fault.start <= call.start <= event["time"] <= fault.end
           for event in record.events["mark"] for fault in record.by_role["server"] if fault.kind == "spoil"):
        yield "saves that met a spoiling disk"
    if any(fault.kind != "kill" and call.start < fault.start < call.last < fault.end for fault in record.by_role["aggregator"]):
        yield "saves that outlived an aggregator"


def all_ways(call: Call, record: Record, jobs: dict[int, dict], saves: dict[tuple[str, int], Call]) -> Iterator[str]:
    if call.mpi:
        yield from ways_through_mpi(call)
    elif call.verb == "archive" or call.event.get("is_copy"):
        yield "copies out of the store" if call.verb == "archive" else "copies into the store"
    elif call.verb == "save":
        yield from ways_of(call, jobs[call.job], record.world)
        yield from ways_of_save(call, record)
    elif call.verb == "read":
        yield from ways_of(call, jobs[call.job], record.world)
        if save := saves.get((call.file, call.got)):
            yield from ways_of_read(call, save, jobs[call.job]["nodes"], jobs[save.job]["nodes"])


def count_ways(record):
    """How many calls succeeded in each way, and how many of those met a fault of the store or of their own job."""
    jobs = {event["job"]: event for event in record.events["job"]}
    counts = Counter()
    saves = {}
    for call in record.calls:
        counts["saves refused for lack of room"] += call.verb == "save" and call.status == NO_SPACE
        if call.verb == "save" and call.status == UNAVAILABLE and touches(record.too_few, call.start, call.last):
            counts["saves refused for lack of servers"] += 1
        if call.status == OK:
            if call.verb == "save":
                saves[call.file, call.number] = call
            for way in all_ways(call, record, jobs, saves):
                counts[way] += 1
                counts[f"{way} amid faults"] += any(fault.job in (None, call.job) for fault in record.around(call))
    return counts

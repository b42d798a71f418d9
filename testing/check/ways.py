"""Which ways the calls of a record took. That is told from what the kernel counted for each rank, and not from what Sheaf says."""
from collections import Counter

from content import OK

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


def count_ways(record):
    """How many calls succeeded in each way, and how many of those met a fault of the store or of their own job."""
    jobs = {event["job"]: event for event in record.events["job"]}
    counts = Counter()
    for call in record.calls:
        if call.job and not call.mpi and call.verb in ("save", "read") and call.status == OK:
            for way in ways_of(call, jobs[call.job], record.world):
                counts[way] += 1
                counts[f"{way} amid faults"] += any(fault.job in (None, call.job) for fault in record.around(call))
    return counts

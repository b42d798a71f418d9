"""Checks a record against the promises. It knows only what clients sent and were told.

Each file has one writer, so its history is a list of states. A read must agree with a state that
may have been current at some moment of the read.
"""
import collections
import json
import sys

OK, INVALID, NOT_COMMITTED, EXPIRED, PEER_LOST, UNAVAILABLE, NO_SPACE, CORRUPT, CONFLICT = range(9)
HUNG, DEAD = "hung", "dead"


def statuses(call):
    return {rank["status"] for rank in call["ranks"]} - {DEAD}


def histories(events):
    """For each file: (earliest start, latest start, {number: seeds}) of every state."""
    files = collections.defaultdict(lambda: [(0, 0, {})])
    for e in sorted(events, key=lambda e: e["t0"]):
        if e["op"] == "rm":
            files[e["file"]].append((e["t0"], e["t1"], {}))
        elif e["op"] == "W" and OK in statuses(e):
            saved = files[e["file"]][-1][2]
            base = saved[max(saved)] if saved else [0] * 4
            image = [e["seed"] if e["mask"] >> c & 1 else base[c] for c in range(4)]
            files[e["file"]].append((e["t0"], e["t1"], {**saved, e["number"]: image}))
    return files


def expected(saved, number, keep):
    number = number or max(saved, default=0)
    if number not in saved:
        return NOT_COMMITTED, None, None
    return (OK, number, saved[number]) if number in sorted(saved)[-keep:] else (EXPIRED, None, None)


def observed(call):
    ranks = [rank for rank in call["ranks"] if rank["status"] != DEAD]
    if ranks[0]["status"] != OK:
        return ranks[0]["status"], None, None
    one = lambda values: values.pop() if len(values) == 1 else -1
    seeds = [one({rank["seeds"][c] for rank in ranks} - {-2}) for c in range(4)]
    return OK, one({rank["number"] for rank in ranks}), seeds


def check(events):
    keep = events[0]["keep"]
    files, problems = histories(events), []
    excuses = [e for e in events if e["op"] == "excuse"]
    for e in events:
        def broken(promise, why):
            what = f"{e['op']} {e.get('file', '')[:20]} {e.get('number', '')}"
            problems.append(f"promise {promise}: at {e['t0']:.1f} s, {what}: {why}")

        if e["op"] == "expect" and not e["holds"]:
            broken(e["promise"], e["what"])
        if e["op"] not in ("W", "R", "join") or not statuses(e):
            continue
        found = statuses(e)
        said = next((rank["message"] for rank in e["ranks"] if rank.get("message")), "")[:200]
        if any(rank.get("touched") for rank in e["ranks"]):
            broken(4, "a buffer changed after its call")
        if HUNG in found:
            broken(7, f"no answer in {e['t1'] - e['t0']:.0f} s: {found}")
        elif len(found) > 1:
            broken(2, f"ranks disagree: {found} {said}")
        elif any(found <= set(x["statuses"]) and x["t0"] <= e["t1"] and e["t0"] <= x["t1"]
                 and x.get("job") in (None, e["job"]) for x in excuses):
            pass
        elif e["op"] != "R" and found != {OK} or found & {UNAVAILABLE, PEER_LOST}:
            broken(7, f"status {found} without a cause: {said}")
        elif e["op"] == "R":
            states = files[e["file"]]
            ends = [state[1] for state in states[1:]] + [float("inf")]
            allowed = [expected(saved, e["number"], keep) for (start, _, saved), end
                       in zip(states, ends) if start <= e["t1"] and end >= e["t0"]]
            if observed(e) not in allowed:
                broken("1/3/4/8", f"got {observed(e)}, allowed {allowed[:3]} {said}")
    return problems


if __name__ == "__main__":
    problems = check([json.loads(line) for line in open(sys.argv[1])])
    print("\n".join(problems) or "no promise was broken")
    sys.exit(bool(problems))

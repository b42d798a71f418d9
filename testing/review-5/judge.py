"""Checks a record against the promises. It knows nothing of how Sheaf works.

A *session* is one open by all ranks of a job, up to its close. It first reads the file's stamp, which
says which session's image it began from, and it writes its own stamp last. So the record is enough to
compute every byte of every image, and what each read and each look at the file must have given.
"""
import collections, functools, json, random, sys, zlib

POOL, STAMP = random.Random(5).randbytes(48 << 20), 16
WHOLE, NEVER = (0, 0, 0), float("inf")


def runs(view, at, length):
    """The (offset in the file, length) of each run of an access."""
    start, block, stride = view
    while length > 0:
        step = min(length, block - at % block) if block else length
        yield start + (at // block * stride + at % block if block else at), step
        at, length = at + step, length - step


def hull(view, at, length):
    return (next(runs(view, at, 1))[0], next(runs(view, at + length - 1, 1))[0] + 1) if length else (0, 0)


def resize(image, size):
    image[size:] = bytes(max(0, size - len(image)))


def write(image, view, at, length, seed):
    resize(image, max(len(image), hull(view, at, length)[1]))
    for offset, step in runs(view, at, length):
        image[offset:offset + step], seed = POOL[seed:seed + step], seed + step


def read(image, view, at, length):
    return b"".join(image[offset:offset + step] for offset, step in runs(view, at, length))


class Session:
    def __init__(self, events):
        self.events, self.file, self.job, self.id = events, events[0]["file"], events[0]["job"], events[0]["session"]
        steps = [(calls[0][0], e) for e in events for calls in list(e["sent"].values())[:1]]
        self.stamp = next((e["stamp"] for e in events if "stamp" in e), None)
        self.close = next((e for verb, e in steps if verb in ("close", "finalize") and self.stamp), None)
        found = next((list(e["got"].values())[0][0] for e in events if e.get("finds_base")), ["DEAD"])
        self.base, self.t0, self.t1 = found[2] if found[0] == "OK" else None, events[0]["t0"], events[-1]["t1"]
        self.results = results(self.close) if self.close else set()
        is_synced = not self.close or self.close.get("is_synced", True)
        self.has_succeeded = "OK" in self.results and is_synced
        self.may_show = bool(self.close) and self.results <= {"OK", "DEAD", "HUNG"} and is_synced
        self.saved_at = min((a[0][4] for a in self.close["got"].values() if a[0][0] == "OK")) if self.has_succeeded else NEVER


def results(event):
    return {answer[0] for answers in event["got"].values() for answer in answers}


def replay(session, image, problems):
    views, started, is_sure = collections.defaultdict(lambda: WHOLE), collections.defaultdict(list), True
    for event in session.events:
        for rank, calls in event["sent"].items():
            for (verb, _, how, a, b, c), (result, count, crc, *_) in zip(calls, event["got"][rank]):
                wanted, is_sure = None, is_sure and result == "OK"
                if verb == "view":
                    views[rank] = (a, b, c)
                elif verb == "resize":
                    resize(image, a)
                elif verb == "size":
                    wanted = (len(image), 0)
                elif verb == "write":
                    write(image, views[rank], a, b, c)
                    wanted = (b, 0)
                elif verb == "read":
                    wanted = (len(found := read(image, views[rank], a, b)), zlib.crc32(found))
                if how == "start":
                    wanted = started[rank].append(wanted)
                elif verb == "wait":
                    wanted = started[rank].pop(0)
                if wanted and is_sure and (count, crc) != wanted:
                    problems.append(f"bytes: session {session.id} rank {rank} {verb} {how} {a} {b}: {count, crc}, not {wanted}")
    return image


def check_file(sessions, looks, problems):
    stamps = {s.stamp: s for s in sessions if s.stamp}
    children, images, depths = collections.defaultdict(list), {0: (0, 0)}, {0: 0}
    for session in sessions:
        children[session.base].append(session)
    pending = [(0, b"")]
    while pending:
        stamp, base = pending.pop()
        for child in children[stamp]:
            image = replay(child, bytearray(base), problems)
            if child.stamp:
                images[child.stamp], depths[child.stamp] = (len(image), zlib.crc32(image)), depths[stamp] + 1
                children[child.stamp] and pending.append((child.stamp, image))
    sights = [e for e in looks if "error" not in e]
    sights += [dict(stamp=s.base, t0=s.t0, t1=s.t1, direct=False, by=s.id) for s in sessions if s.base is not None]
    for seen in sights:
        what, stamp = f"{sessions[0].file} at {seen['t0']}, by {seen.get('by', 'a look')}", seen["stamp"]
        if stamp not in images or ("crc" in seen and (seen["size"], seen["crc"]) != images[stamp]):
            problems.append(f"mixed: {what}, is no session's whole image")
        elif stamp and not (stamps[stamp].may_show and stamps[stamp].close["t0"] < seen["t1"]):
            problems.append(f"visible: {what}, is session {stamps[stamp].id}, which had failed or not closed")
        elif any(s.saved_at < seen["t0"] and depths.get(s.stamp, 0) > depths[stamp] for s in sessions):
            problems.append(f"lost: {what}, is older than a close that had succeeded")
        elif any(o["t1"] < seen["t0"] and o["direct"] >= seen["direct"] and depths.get(o["stamp"], 0) > depths[stamp] for o in sights):
            problems.append(f"older: {what}, is older than what had been seen before")
    shown = {seen["stamp"] for seen in sights}
    for base, rivals in children.items():
        winners = [s for s in rivals if s.has_succeeded or s.stamp in shown]
        if base is not None and len(winners) > 1:
            problems.append(f"two winners: sessions {[s.id for s in winners]} were committed over the same image")


def check_outcomes(session, sessions, events, problems):
    """No call may fail without a cause, and a collective call has one result."""
    killed_at = min([e["t0"] for e in events if e.get("kills") and e["job"] == session.job], default=NEVER)
    excused = {status for e in events if e["op"] == "excuse" and e["job"] in (None, session.job)
               and e["t0"] < session.t1 and session.t0 < e["t1"] for status in e["statuses"]}
    has_lost = any(s is not session and s.file == session.file and s.may_show and session.base in (s.base, None)
                   and s.close["t0"] < session.t1 and session.t0 < s.t1 for s in sessions)
    allowed, has_lost_write = {"OK"} | excused, False
    allowed |= ({"IN_USE"} if has_lost else set()) | ({"NO_FILE"} if session.events[0].get("only_reads") else set())
    for event in session.events:
        (verb, _, how, *_), found = next(iter(event["sent"].values()))[0], results(event)
        if not found <= allowed | ({"DEAD", "IO"} if killed_at < event["t1"] else set()):
            problems.append(f"progress: session {session.id} {verb} {how} gave {sorted(found)} at {event['t0']}")
        if (verb in ("open", "close", "sync", "resize") or how == "all") and len(found - {"DEAD"}) > 1:
            problems.append(f"disagree: session {session.id} {verb} gave {sorted(found)}")
        if verb == "close" and has_lost_write and "OK" in found:
            problems.append(f"half: session {session.id} lost a write, and its close succeeded")
        has_lost_write |= verb == "write" and bool(found - {"OK", "DEAD"})


def check(events):
    by_session, rest = collections.defaultdict(list), [e for e in events if e["op"] != "calls"]
    for event in events:
        if "session" in event and "got" in event:
            by_session[event["session"]].append(event)
    sessions = [Session(own) for own in by_session.values()]
    problems = [f"{e['promise']}: {e['what']}" for e in rest if e["op"] == "expect" and not e["holds"]]
    problems += [f"progress: a look at {e['file']} failed: {e['error'][:200]}" for e in rest if "error" in e]
    for session in sessions:
        check_outcomes(session, sessions, rest, problems)
    for file in {s.file for s in sessions}:
        check_file([s for s in sessions if s.file == file], [e for e in rest if e["op"] == "look" and e["file"] == file], problems)
    return problems


if __name__ == "__main__":
    print(*check([json.loads(line) for line in open(sys.argv[1])]) or ["no problems"], sep="\n")

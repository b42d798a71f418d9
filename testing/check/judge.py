"""Judges a record against docs/promises.md, by number. It sees nothing but the record."""
import re
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import goals
import keeping
from content import CONFLICT, CORRUPT, EXPIRED, INVALID, JUNK, NO_SPACE, NOT_COMMITTED, OK, PEER_LOST, STATUSES, UNAVAILABLE
from history import LOOKS, REMOVALS, SAVES, History, Version
from record import GRACE, TOTAL, Record, covered, crowded, events_of, touches
from ways import count_ways

MB = 10**6
HELD_UP = 20  # seconds, for a call that has only other jobs' trouble to put up with
ROWS = [*range(1, 15), *range(16, 27), 28, 29, 30, 31, 33, 34, 36, 37, 38, 40, 41, 42, 47, 48, 49, 50, 53, 55, 56, 57, 58, *range(64, 68), *range(71, 77)]
ROWS += [88, 140, *range(241, 246), 291]
HEAVY_ROWS = [83, 84]


class Judge:
    def __init__(self, events, versions=None, verdicts=True):
        """`versions` may be those of an earlier judge of the same calls, which saves building the images again."""
        self.record, self.versions = Record(events), {} if versions is None else versions
        self.world = self.record.world
        self.tried, self.broken = defaultdict(set), defaultdict(dict)
        files = defaultdict(list)
        for call in self.record.calls:
            if call.file and call.verb != "probe" and not call.event.get("apart"):
                files[call.file].append(call)
        self.histories = {file: (keeping.PinnedHistory if file == keeping.FILE else History)(self.record, calls, self.versions)
                          for file, calls in files.items()}
        if verdicts:
            self.judge_all()

    def judge_all(self):
        for history in self.histories.values():
            self.judge_history(history)
        lost_jobs = set()
        for call in self.record.calls:
            self.judge_outcome(call, lost_jobs)
            self.judge_refusal(call)
            self.judge_time(call)
        self.judge_processes()
        self.judge_folders()
        for event in self.record.events["resumed"]:
            self.judge_resume_past_damage(event)

    def missed(self):
        """The drills that have not reached all their goals, each with those that it lacks."""
        reached = [row for row, keys in self.tried.items() if keys] + list(+count_ways(self.record))
        return {name: lacking for event in self.record.events["goals"] for name, lacking in goals.missed(event["drills"], reached).items()}

    def hold(self, rows, what, holds=True, why=""):
        """Counts a call or an event as exercising the promises, and as breaking them unless it `holds`."""
        key = what.id if hasattr(what, "id") else f"{what['event']} at {what['time']}"
        for row in rows:
            self.tried[row].add(key)
            if not holds:
                self.broken[row].setdefault(key, f"{what} {why}; {self.faults_around(what)}" if hasattr(what, "id") else f"{key} {why}")

    def faults_around(self, call):
        around = self.record.around(call)
        near = [str(fault) for fault in around if fault.job in (None, call.job)]
        load = max((one["average"] for one in self.record.events["load"] if call.start - 10 <= one["time"] <= call.last), default=0)
        return f"faults: {', '.join(near[:16]) or 'none'}, and {len(around) - len(near[:16])} others; load {load:.0f}"

    # What was read.

    def save_read_by(self, call):
        history = self.histories.get(call.file)
        return history and call.verb in ("read", "export", "archive", "mounted", "cat") and history.oldest_readable(call)

    def survived(self, call):
        """The promises that a read puts to the test, by what its checkpoint has been through."""
        record, save, rows = self.record, self.save_read_by(call), set()
        if not save:
            return rows
        for fault in record.faults:
            if save.confirmed <= fault.start <= call.start:
                rows |= {"power": {1}, "full": {33}, "lost": {29}, "empty": {30}, "old": {30}, "delete-own": {38}, "tidy": {38}, "retire": {31}}.get(fault.kind, set())
            if fault.role == "aggregator" and fault.kind != "kill" and fault.start <= save.last and save.start <= fault.end <= call.last:
                rows.add(14)
        out = [fault for fault in record.by_role["server"] if fault.start <= call.start and call.last <= fault.end]
        if out and len({fault.number for fault in out if fault.start > save.start}) == self.world["parity"]:
            rotted = [fault for fault in record.by_role["server"] if fault.kind == "silent-rot" and call.last <= fault.span[1]]
            rows.add(3 if any(fault.start < save.start for fault in out + rotted) else 2)
            if any(fault.kind in ("empty", "old", "rot") and save.confirmed < fault.start and fault.span[1] < call.start for fault in record.by_role["server"]):
                rows.add(75)
        if save.mode in ("snapshot", "lend"):
            rows.add(67)
        if call.file in ("named", "grid"):
            rows |= {65} | ({64, 66} if call.is_load else set())
        if save.mode == "own":
            rows.add(88)
        if save.size == 1 << 60:
            rows.add(28)
        if save.mpi:
            rows.add(47 if call.file == "path" else 55)
        return rows

    def judge_history(self, history):
        looks = history.search()
        misfits = dict(history.misfits)
        saves = {call.tag: call for call in history.calls if call.verb in SAVES + ("write",)}
        committed = {call.tag for call in history.changes}
        for call in history.changes:
            if call.status == OK:
                rows = {74} if call.verb in REMOVALS else {12} if call.verb in SAVES else set()
                self.hold(rows | rows_of_keeping(call), call, call not in misfits, f"succeeded in {described(misfits.get(call))}")
        for call in history.calls:
            if call.verb == "cat" and call.status is not None:
                rows = {48, 47} if call.file == "path" else {34}
                self.hold(rows | self.survived(call), call, history.plain_read_fits(call), f"saw {seen(call)}, after {history.last_confirmed(call)}")
            if call.verb == "close" and call.status == OK:
                self.judge_close(history, call)
            if call.verb == "peek" and call.status == OK and call.write.statuses == {OK}:
                self.hold([140], call, history.version(None, call.write).matches(call), f"got {seen(call)} after {call.write}")
            if call.verb == "archive" and call.status == OK:
                self.judge_archive(call)
            if call.verb in LOOKS + ("cat",) and call.status == OK and call.verb != "ls":
                phantoms = [str(saves[tag]) for tag in tags_in(call) if tag in saves and tag not in committed]
                rows = [6] + {"path": [48], "stored": [56], "fields": [56]}.get(call.file, [])
                self.hold(rows, call, not phantoms, f"has bytes of {phantoms}")
        for call in looks:
            for row in self.rows_of_look(history, call, misfits.get(call)) | rows_of_keeping(call) | ({243} if call.is_resume else set()):
                why = f"got {seen(call)} in {described(misfits.get(call))}" if call in misfits else ""
                self.hold([row], call, call not in misfits, why)

    def rows_of_look(self, history, call, states):
        """The promises that a look exercises, or if it fits none of `states`, those that it breaks."""
        if call.file == "path" and call.with_rival and call.status == OK:
            return {48}
        own = {"ls": {71}, "export": {72}, "copy": {37}, "archive": {291}, "mounted": {76}}.get(call.verb, {50} if call.file == "path" else {58} if call.mpi else set())
        last_change = max((one for one in history.changes if one.start < call.last), key=lambda one: one.start, default=None)
        own |= self.survived(call) | ({74} if last_change and last_change.verb in REMOVALS else set())
        if call.verb in ("ls", "numbers"):
            return own
        # The wrong error for a checkpoint that has gone by right is no loss.
        if call.status != OK and states is not None and (any(call.number < state.floor for state in states) if call.number else call.with_change):
            return {13}
        if call.status != OK:
            return own | {13} | ({9} if call.status == NOT_COMMITTED and not call.number else set())
        if states is None:
            return own | {8} | ({9} if not call.number else set()) | ({10} if len(tags_in(call)) > 1 else set())
        known = [one for _, past in history.newest_at for state in past for one in state.checkpoints if call.got in (0, one.number)]
        if any(one.version.matches(call) for one in set(known)):
            return own | {9}
        return own | {8} | ({10} if len(tags_in(call)) > 1 else set())

    def judge_archive(self, call):
        answer, arrays = call.answers[0], int(call.file in ("named", "grid"))
        pins = [keeping.BY_HAND] if answer["has_ended_well"] else keeping.PINS_OF_A_COPY
        self.hold([291], call, any(answer["archived"] == [{"pin": pin, "arrays": arrays}] for pin in pins), f"left {answer['archived']}")

    def judge_close(self, history, close):
        write, path = close.write, close.file == "path"
        rivals = [str(one) for one in history.changes if one.status == OK and write.last < one.start and one.last < close.start]
        self.hold([53 if path else 58], close, not rivals, f"succeeded although {rivals} had while it was open")
        self.hold([49 if path else 55], close, write.statuses == {OK}, f"succeeded although {write} failed: {write.error}")

    # Outcomes.

    def judge_outcome(self, call, lost_jobs):
        if not call.job or not call.answers or call.verb == "leave":
            return
        outcomes = {(answer["status"], answer["number"] if answer["status"] == OK else 0, *answer.get("numbers", [])) for answer in call.answers.values()}
        # MPI lets a rank's own write fail alone, and asks only the close to agree.
        rows = [4] if not call.mpi else [49 if call.file == "path" else 57] if call.verb == "close" else []
        if touches(self.record.own_outages(call) + self.record.no_catalog, call.start, call.last) and rows == [4]:
            rows.append(7)
        if call.is_resume or call.verb in ("numbers", "pin", "unpin", "back"):
            rows.append(245)
        if call.is_resume and call.status == NOT_COMMITTED:
            self.hold([243], call, not call.error, f"gave {seen(call)}, and not 0")
        self.hold(rows, call, len(outcomes) == 1, f"ended as {sorted((rank, STATUSES[one['status']], one['number'], one['error'][:120]) for rank, one in call.answers.items())}")
        is_untouched = not any(answer["touched"] for answer in call.answers.values())
        if call.is_load and call.status == INVALID:
            self.hold([11, 64], call, is_untouched, "found its buffer changed since the last call, or by this load of a wrong shape")
        else:
            self.hold([11], call, is_untouched, "found its buffer changed since the last call")
        if call.bad:
            # A folder that refuses a new file may be unable to record any other outcome.
            others = (CONFLICT, PEER_LOST, UNAVAILABLE) + (NO_SPACE,) * touches(self.record.flaky + self.record.full, call.start, call.last)
            self.hold([5], call, call.statuses == {INVALID} or OK not in call.statuses and call.status in others,
                      f"with a bad {call.bad} gave {seen(call)}")
        elif call.verb in ("save", "join") and call.status == INVALID:
            self.hold([13], call, False, f"gave {seen(call)}")
        if call.job in lost_jobs:
            self.hold([25], call, call.statuses == {PEER_LOST}, f"gave {seen(call)} after PEER_LOST")
        elif call.verb == "join" and call.status == OK:
            self.hold([25], call)
        if call.statuses == {PEER_LOST}:
            lost_jobs.add(call.job)

    def too_few_for(self, call):
        """Whether the servers that were out are more than the call has to survive."""
        record, save = self.record, self.save_read_by(call)
        if not touches(record.too_few, call.start, call.last):
            return False
        if not save or touches(record.no_quorum, call.start, call.last):
            return True
        # A server that gave back nothing all through the save is not one of its losses.
        losses = [fault for fault in record.by_role["server"] if fault.start > save.start or fault.kind not in TOTAL]
        # Nor is rot that was there before the save, which has read all that it inherits.
        losses = [fault for fault in losses if fault.kind != "silent-rot" or fault.end > (save.write or save).start]
        return touches(crowded(losses, self.world["parity"] + 1), call.start, call.last)

    def troubles(self, call):
        """The promises that say that the call succeeds in spite of the faults around it."""
        record, rows = self.record, set()
        for fault in record.around(call):
            if fault.role == "job":
                rows.add(24 if fault.job == call.job else 23)
            elif fault.role == "catalog" and touches(record.no_catalog, call.start, call.last) or fault.role == "network":
                rows.add(24)
            elif fault.role in ("server", "aggregator", "catalog"):
                rows.add({"empty": 30, "old": 30, "rot": 2, "silent-rot": 2}.get(fault.kind, 19))
            elif fault.role in ("folder", "cluster"):
                rows.add({"retire": 31, "jitter": 22, "flaky": 13, "stuck": 84}.get(fault.kind, 38))
            elif fault.role == "roll":
                rows.add(83)
            elif fault.role == "disk":
                rows.add(33)
        return rows - {23} if len(rows) > 1 else rows

    def judge_refusal(self, call):
        record, status = self.record, max(call.statuses, default=None)
        if status is None or call.verb in ("leave", "probe", "copy", "cat") or call.bad or status == CORRUPT and call.event.get("over_damage"):
            return
        # What goes wrong with an open file shows at its close.
        start = (call.write or call).start
        if record.fatal_faults(call) or touches(record.lags + record.lost + record.no_aggregator, start, call.last):
            return
        if touches([(fault.start, fault.end) for fault in record.faults if fault.kind in ("power", "kill-all")], start, call.last):
            return
        if status == PEER_LOST and any(one.status == PEER_LOST for one in record.calls if one.job == call.job and one.id < call.id):
            return
        if status != PEER_LOST and (self.too_few_for(call) or call.write and touches(record.too_few, start, call.last)):
            return
        if (call.verb == "join" or not call.job or call.mpi) and touches(record.store_away, start, call.last):
            return
        if status in (UNAVAILABLE, NO_SPACE) and touches(record.flaky, start, call.last):
            return
        # On an ordinary path the writes are MPI's own, and it need not tell lack of room from other errors.
        if call.verb in SAVES + ("write", "peek", "pin", "unpin") and (status == NO_SPACE or call.file == "path") and touches(record.full, start, call.last):
            return self.hold([33], call)
        if call.verb in ("write", "close") and self.histories[call.file].has_rival(call):
            return
        refused = status not in (OK, INVALID, NOT_COMMITTED, EXPIRED, CONFLICT) or (call.verb, status) == ("read", CONFLICT)
        if call.verb == "verify":
            return self.judge_verify(call, refused)
        rows = self.troubles(call) | (self.survived(call) & {1, 2, 3, 29, 75}) | ({50} if call.file == "path" else set())
        self.hold({76} if call.verb == "mounted" else rows or [13], call, not refused, f"gave {seen(call)}")

    def judge_verify(self, call, refused):
        record, history = self.record, self.histories[call.file]
        # It reads redundancy too, and so rightly fails while any server is down.
        if not touches([fault.span for fault in record.by_role["server"] + record.by_role["roll"]], call.start, call.last) and not history.overlapping(call, history.changes):
            self.hold([73], call, not refused, f"gave {seen(call)}")

    # Time.

    def judge_time(self, call):
        record = self.record
        if call.verb in ("probe", "cat"):
            return
        fatal = record.fatal_faults(call)
        victims = {rank for fault in fatal for rank in fault.ranks}
        waited = [answer["returned"] for rank, answer in call.answers.items() if rank not in victims]
        waited += [time for rank, time in call.deaths.items() if rank not in victims] + [call.last] * bool(set(call.stuck) - victims)
        # A save that was under way when the quorum went may have committed.
        excused = record.store_away + record.flaky + record.lags + [span for span in record.no_quorum if call.verb in keeping.PinnedHistory.changing_verbs and call.start < span[0] + GRACE]
        if fatal and waited and not call.mpi and call.verb != "leave":
            start, end = max(call.start, min(fault.start for fault in fatal)), max(waited)
            others = [(fault.start, fault.end + GRACE) for fault in record.by_job[call.job] if fault not in fatal]
            seconds = end - start - covered(excused + others, start, end)
            self.hold([20], call, seconds <= 30, f"went on for {seconds:.0f} s after its rank was lost, to {seen(call)}")

        excused += record.own_outages(call)
        limit = 60 if call.job and not call.mpi else 180  # a command or an MPI call is several calls
        for start, end in record.too_few:
            start, end = max(start, call.start), min(end - GRACE, call.last)
            if start < end:
                seconds = end - start - covered(excused, start, end)
                self.hold([21], call, seconds <= limit, f"went on for {seconds:.0f} s with too few servers, to {seen(call)}")
        # A long save has its own time, and as much again for what a fault makes it do twice.
        own_time = 2 * self.world.get("save_seconds", 0)
        seconds = call.last - call.start - covered(excused + record.too_few, call.start, call.last) - own_time
        self.hold({22} | self.troubles(call) & {83, 84}, call, seconds <= limit, f"went on for {seconds:.0f} s with no reason to wait, to {seen(call)}")
        # A close that finds its writes lost with too many servers has trouble of its own, and takes 24 s to refuse.
        has_lost_writes = call.write and call.status == UNAVAILABLE and touches(record.too_few, call.write.start, call.start)
        if self.troubles(call) == {23} and not fatal and not has_lost_writes:
            self.hold([23], call, seconds <= HELD_UP, f"took {seconds:.0f} s")

    # Processes, and the drills on copies of a folder.

    def judge_processes(self):
        events, in_job = self.record.events, not self.world["aggregators"]
        for event in events["memory"]:
            if event["role"] == "node":
                row, limit = 18, (128 + 256 * in_job + 4 * event["ranks"]) * MB + 32 * event["pieces"]
            else:
                row, limit = {"aggregator": (16, 256 * MB), "server": (17, 512 * MB)}.get(event["role"], (None, 0))
            self.hold([row] if row else [], event, event["bytes"] <= limit, f"{event['role']} took {event['bytes'] // MB} MB of {limit // MB}")
        # An etcd member that cannot reach the others as it starts says so and ends, and is meant to be started again.
        troubled = [fault.span for fault in self.record.by_role["catalog"]]
        crashes = [one for one in events["crash"] if not (one["who"].startswith("catalog") and one["how"] == "exit 1" and touches(troubled, one["time"], one["time"]))]
        for event in events["job"] + crashes:
            self.hold([26], event, event["event"] == "job", f"{event.get('who')}: {event.get('how')}")
        for event in events["healthy"] + events["unhealthy"]:
            self.hold([75], event, event["event"] == "healthy", f"150 s after all had healed: {event.get('seen')}")
        for event in events["recover"]:
            self.hold([29], event, event["code"] == 0, f"failed for 120 s: {event['said']}")

    def judge_folders(self):
        for event in self.record.events["damage"]:
            before, after, holders = event["before"], event["after"], event["holders"]
            spared = all(after[key] == was or was[1] in holders and after[key][0] == CORRUPT for key, was in before.items())
            what = f"{event['how']} {event['victim']}, held by {holders}"
            self.hold([40], event, spared, f"{what}: {before} became {after}")
            self.hold([73], event, not event["verified"] or before == after, f"verify passed after {what}")
            self.hold([42], event, not event["changed"], f"looking changed the folder after {what}")
        for event in self.record.events["inherit"]:
            holds = event["is_whole"] if event["status"] == OK else event["status"] in (CORRUPT, CONFLICT) and event["is_all_there"]
            self.hold([41], event, holds, f"after {event['how']} {event['victim']} a partial save gave {STATUSES[event['status']]}; "
                      f"it reads whole: {event['is_whole']}; the older ones are all there: {event['is_all_there']}")
        for event in self.record.events["foreign"]:
            self.hold([36], event, event["survived"] and event["status"] == CONFLICT,
                      f"with keep {event['keep']}, a file that was {event['how']} survived: {event['survived']}; the save: {STATUSES[event['status']]}")

    def judge_resume_past_damage(self, event):
        """The calls are those of the drill, in which checkpoint 3 has rotted."""
        first, _, whole, _, resume, numbers, save, read = [call for call in self.record.calls if call.file == event["file"]]
        image = Version(None, whole)
        self.hold([243], first, first.status == NOT_COMMITTED, f"gave {seen(first)} before any save")
        self.hold([243], resume, resume.status == OK and resume.got == 2 and image.matches(resume), f"got {seen(resume)}, and 2 is the newest whole one")
        self.hold([243], numbers, all(answer["numbers"] == [1, 2, 3] for answer in numbers.answers.values()), "does not list all three")
        is_right = read.status == OK and read.got == 3 and Version(image, save).matches(read)
        self.hold([244], read, save.status == OK and is_right, f"got {seen(read)}, after {save} gave {seen(save)}")
        self.hold([244], event, len(event["set_aside"]) == 1, f"found {event['set_aside']} set aside")


def rows_of_keeping(call):
    if call.file != keeping.FILE:
        return set()
    if call.event.get("is_copy"):
        return {291}
    return {242} if call.verb == "drop" else {241} if call.verb in ("pin", "unpin", "back") else set() if call.verb in SAVES else {241, 242}


def tags_in(call):
    return {tag for answer in call.answers.values() for tag, _ in answer.get("tags", [])}


def seen(call):
    if call.status is None:
        return "no answer"
    if call.status != OK or len(call.statuses) > 1:
        return f"{'/'.join(STATUSES[status] for status in sorted(call.statuses))} ({call.error})"
    if call.verb == "ls":
        return f"the list {call.answers[0]['listed']}" + "".join(f", {number} pinned {why}" for number, why in call.answers[0].get("pins", []))
    if call.verb == "numbers":
        return f"the list {next(iter(call.answers.values()))['numbers']}"
    tags = ["junk" if tag == JUNK else tag for tag in sorted(tags_in(call))]
    return "OK" + (f", number {call.got}, with tags {tags[-8:]}" if tags else "")


def described(states):
    """Checkpoints as number:tag."""
    lists = sorted({" ".join(f"{one.number}:{one.version.save.tag}" + f":{one.pin}" * bool(one.pin) for one in state.checkpoints if one.number >= state.floor or one.pin)
                    for state in states or []})
    return " or ".join(f"[{text}]" for text in lists[:6])


def print_story(path, file):
    """The faults, and the calls on one file or of one lane, in order."""
    record = Record(events_of(path))
    lines = [(fault.start, f"FAULT {fault}, until {fault.end:.1f}") for fault in record.faults]
    for call in record.calls:
        if file in (call.file, call.lane):
            lines.append((call.start, f"{call}, job {call.job}" + f", tag {call.tag} {call.mode}" * bool(call.tag) + f": {seen(call)}"))
    for time, line in sorted(lines):
        print(f"{time:.3f} {line}")


def titles():
    rows = re.findall(r"^\| (\d+) \| (.*?) \|", (Path(__file__).resolve().parents[2] / "docs/promises.md").read_text(), re.M)
    return {int(number): text for number, text in rows}


def judge_file(path):
    judge = Judge(events_of(path))
    record = judge.record
    calls = Counter(("MPI " if call.mpi else "") + call.verb for call in record.calls)
    faults = Counter(f"{fault.role} {fault.kind}" for fault in record.faults)
    broken = {row: [f"{path.parent.name}: {text}" for _, text in sorted(texts.items(), key=lambda item: f"{item[0]:>9}")] for row, texts in judge.broken.items()}
    missed = [f"{path.parent.name}: the drill {name} has not reached {lacking}" for name, lacking in judge.missed().items()]
    return calls, faults, Counter({row: len(keys) for row, keys in judge.tried.items()}), broken, count_ways(record), missed


def report(paths, show):
    """Prints the totals of these records, and returns whether every promise was kept, and every goal reached."""
    calls, faults, tried, broken = Counter(), Counter(), Counter(), defaultdict(list)
    ways, missed = Counter(), []
    with ProcessPoolExecutor(6) as pool:
        for more_calls, more_faults, more_tried, more_broken, more_ways, more_missed in pool.map(judge_file, paths):
            ways += more_ways
            missed += more_missed
            calls, faults, tried = calls + more_calls, faults + more_faults, tried + more_tried
            for row, texts in more_broken.items():
                broken[row] += texts
    for name, counts in (("calls", calls), ("faults", faults)):
        print(f"\n{counts.total()} {name}:", ", ".join(f"{kind} {count}" for kind, count in sorted(counts.items())))
    print("\nways:", ", ".join(f"{way} {count}" for way, count in sorted(ways.items())) or "only windows and ranges")
    rows = ROWS + [row for row in HEAVY_ROWS if tried[row]]
    print("\n  # exercised  broken")
    for row in rows:
        print(f"{row:3} {tried[row]:9} {len(broken[row]) or '.':>7}  {titles().get(row, '')[:100]}")
    for row in rows:
        for text in broken[row][:show]:
            print(f"\npromise {row}: {text}")
    failed = [row for row in rows if broken[row]]
    for text in missed:
        print(f"\n{text}")
    print(f"\n{len(paths)} records. Goals missed: {len(missed) or 'none'}. Not exercised: {[row for row in ROWS if not tried[row]] or 'none'}. Broken: {failed or 'none'}.")
    return not failed and not missed

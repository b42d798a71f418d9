"""Runs one scenario, such as `run.py storm etcd 2 1`, checks its record and writes a summary."""
import traceback

import catalog_loss, disks, in_job, old_files, others, follow_ups, quorums
from rig import *

name = "-".join(sys.argv[1:])
scenario = next(getattr(m, sys.argv[1]) for m in (catalog_loss, disks, in_job, old_files, others, follow_ups, quorums) if hasattr(m, sys.argv[1]))
rig, lines = Rig(name), []
try:
    scenario(rig, *[int(arg) if arg.isdigit() else arg for arg in sys.argv[2:]])
except Exception:
    lines.append("THE SCENARIO DID NOT FINISH\n" + traceback.format_exc(limit=-2).replace(f"{HERE}/", ""))
finally:
    events = list(rig.events)
    rig.close()
(rig.top / "record.jsonl").write_text("".join(json.dumps(event) + "\n" for event in events))
calls, problems = [e for e in events if e["op"] in ("W", "R")], check(events)
tally = collections.Counter(f"{e['op']}{'/'.join(map(str, statuses(e)))}" for e in calls)
count = lambda op: sum(e["op"] == op for e in events)
notes = [e["what"] for e in events if e["op"] == "note" or e["op"] == "expect" and e["holds"] and e["what"] != "sheaf up: 0"]
lines = [f"{name}: {len(problems)} problems; {len(calls)} calls {dict(sorted(tally.items()))}, {count('rm')} removals, "
         f"{count('fault')} fault steps, longest call {max([e['t1'] - e['t0'] for e in calls], default=0):.1f} s",
         *lines, *[f"  BROKEN {p}" for p in problems[:8]], *[f"  {note}" for note in notes[:24]]]
text = "\n".join(lines).replace(str(SCRATCH), "SCRATCH")
(HERE / "results" / f"{name}.txt").write_text(text + "\n")
print(text)
sys.exit(bool(problems))

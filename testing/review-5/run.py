"""Runs one scenario, checks its record, and writes a summary to results/."""
import collections, json, sys, traceback

import jobs, judge, scenarios

name, words = "-".join(sys.argv[1:]), [int(word) if word.isdigit() else word for word in sys.argv[2:]]
name += "-on-ceph" * bool(jobs.CLIENTS)
site = jobs.Site(name)
try:
    getattr(scenarios, sys.argv[1])(site, *words)
except Exception:
    site.expect("scenario", False, traceback.format_exc())
finally:
    site.close()
lines = [json.dumps(event) for event in site.events]
(site.top / "record.jsonl").write_text("\n".join(lines) + "\n")
events = [json.loads(line) for line in lines]
problems, calls = judge.check(events), [e for e in events if "got" in e]
pairs = [(call[0], got) for e in calls for rank in e["sent"] for call, got in zip(e["sent"][rank], e["got"][rank])]
counts = collections.Counter(f"{verb} {got[0]}" for verb, got in pairs if verb == "close" or got[0] not in ("OK", "DEAD"))
faults = collections.Counter(e["what"].split()[0] for e in events if e["op"] == "fault")
summary = [f"{len(pairs)} calls by ranks, the longest {max((g[4] - g[3] for _, g in pairs if g[3]), default=0):.1f} s: {dict(sorted(counts.items()))}",
           f"{sum(e['op'] == 'look' for e in events)} looks, {sum(e['op'] == 'expect' for e in events)} other checks, faults: {dict(faults)}",
           *[e["what"] for e in events if e["op"] == "note"], f"{len(problems)} problems", *[text[:400] for text in problems[:8]]]
(jobs.HERE / "results" / f"{name}.txt").write_text("\n".join(summary) + "\n")
print(f"== {name}", *summary, sep="\n")
sys.exit(bool(problems))

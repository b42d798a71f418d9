"""What one machine's record says about any stretch of time."""
from bisect import bisect_left
from itertools import accumulate

import record
from samples import COLUMNS, TICKS

# A machine has finished when it has moved this much of all that it will. The rest is chatter.
NEARLY_ALL = 0.998
# One that moves fewer MB had no part.
LEAST_MB = 20
LINK = ("received", "sent")


class Machine:
    def __init__(self, fields: record.Record) -> None:
        self.fields = fields
        self.host: str = fields["host"]
        self.role: str = fields["role"]
        self.columns = {name: list(accumulate(column)) for name, column in zip(COLUMNS, fields["samples"], strict=False)}
        self.times = [time / 100 for time in self.columns.get("time", [])]

    def at(self, time: float, names: tuple[str, ...]) -> float:
        """The sum of these counters then, between the nearest samples."""
        if len(self.times) < 2:
            return 0
        after = min(max(bisect_left(self.times, time), 1), len(self.times) - 1)
        part = min(max((time - self.times[after - 1]) / (self.times[after] - self.times[after - 1] or 1), 0), 1)
        return sum(self.columns[name][after - 1] * (1 - part) + self.columns[name][after] * part for name in names)

    def grown(self, start: float, end: float, *names: str) -> float:
        return self.at(end, names) - self.at(start, names)

    def share(self, start: float, end: float, *names: str) -> float:
        """In percent of the processors' time."""
        return 100 * self.grown(start, end, *names) / (self.grown(start, end, *TICKS) or 1)

    def rate(self, start: float, end: float, *names: str) -> float:
        return self.grown(start, end, *names) / (end - start) if end > start else 0

    def peak(self, start: float, end: float, name: str) -> float:
        return max((value for time, value in zip(self.times, self.columns.get(name, []), strict=False) if start <= time <= end), default=0)

    def finished(self, start: float, end: float, *names: str) -> float | None:
        """When it had moved nearly all the MB that it moved between these times."""
        total = self.grown(start, end, *names)
        if total < LEAST_MB:
            return None
        early, late = start, end
        while late - early > 0.01:
            middle = (early + late) / 2
            early, late = (middle, late) if self.grown(start, middle, *names) < total * NEARLY_ALL else (early, middle)
        return late

    def idle_by_cause(self, start: float, end: float) -> list[float]:
        """Its idle share, split as record.ASKED is, by what it had asked for in each bin."""
        idle = [0.0] * len(record.ASKED)
        for number, steps in enumerate(self.fields.get("asked", [])):
            since = self.fields["asked_from"] + number * record.STEP * record.STEPS_IN_BIN
            until = min(since + sum(steps) * record.STEP, end)
            if max(since, start) < until:
                ticks = self.grown(max(since, start), until, "idle")
                idle = [so_far + ticks * count / sum(steps) for so_far, count in zip(idle, steps, strict=True)]
        idle[0] = self.grown(start, end, "idle") - sum(idle[1:])
        return [100 * ticks / (self.grown(start, end, *TICKS) or 1) for ticks in idle]

    def kinds(self, *names: str) -> list[record.Record]:
        """Its requests of these kinds, or of all that had bulk data."""
        kinds = self.fields.get("kinds", {})
        return [kind for name, kind in kinds.items() if (name in names if names else kind["bytes"])]

#!/usr/bin/env python3
"""Draws what compare.py printed, as SVG on standard output, or lists it in Markdown tables.

There is a row for each pattern and a column for each number of ranks. A bar is the rate of the
median save over all rounds, and its whisker reaches to the worst. A save that was given up counts
as if it had ended then, and a figure that rests on one is marked as a bound.

With --manual it draws the first table of docs/figures.md instead, which gives docs/chart.svg.
"""

import argparse
import json
import re
import statistics
import sys
from collections import defaultdict
from collections.abc import Iterator
from html import escape
from itertools import dropwhile, product, takewhile
from pathlib import Path

# Those that are drawn, in order. Any other version of Sheaf follows the first.
STYLES = {
    "Sheaf": ("#0b5cad", "Sheaf"),
    "ROMIO": ("#e08a1e", "ROMIO"),
    "OMPIO": ("#b5451b", "OMPIO"),
    "disk": ("#9aa0a6", "the limit: bare disk, less parity"),
}
OTHER_VERSION = "#8fbce6"
MANUAL_COLOURS = ["#0b5cad", OTHER_VERSION, "#2e8b57", "#e08a1e", "#9aa0a6"]
ONLY_LISTED = ["ROMIO-overwrite", "plain"]
PATTERNS = {
    "cirrus": "Cirrus-9",
    "records": "47 KB records",
    "holes": "40% holes",
    "tiny": "4 to 16 bytes",
    "tiny8": "8 bytes",
}
LEFT, COLUMN, FIGURE, TOP, BAR, GAP = 120, 360, 50, 80, 13, 12


class Bound(float):
    """A rate that a save fell short of, since it was given up."""


def show(rate):
    return f"{'< ' * isinstance(rate, Bound)}{rate:,.0f}"


def middle(rates):
    """The median. It is only a bound if a save that was given up could be behind it."""
    median = statistics.median(rates)
    is_bound = any(isinstance(rate, Bound) and rate >= statistics.median_low(rates) for rate in rates)
    return Bound(median) if is_bound else median


def read(paths):
    """The runs that count, each with the `rates` of its saves in MB/s."""
    runs = [json.loads(line) for path in paths for line in Path(path).read_text().splitlines()]
    for run in runs:
        if "error" in run:
            print("left out:", run["load"], run["ranks"], run["system"], run["error"], file=sys.stderr)
        elif "more_than" in run:
            run["rates"] = [Bound(run["bytes"] / run["more_than"] / 1e6)]
        else:
            run["rates"] = [run["bytes"] / seconds / 1e6 for seconds in run["seconds"]]
    return [run for run in runs if run["round"] > 0 and "rates" in run]


def pool(runs):
    """The rate of every save, by pattern and ranks, and then by system."""
    rates = defaultdict(lambda: defaultdict(list))
    for run in runs:
        rates[run["load"], run["ranks"]][run["system"]] += run["rates"]
    return rates


def in_order(rates):
    present = dict.fromkeys(system for load in rates.values() for system in load)
    known = [*STYLES, *ONLY_LISTED]
    versions = [system for system in present if system not in known]
    return [system for system in known[:1] + versions + known[1:] if system in present]


def heading(columns):
    return f"| pattern | ranks | {' | '.join(columns)} |\n| --- |" + " ---: |" * (1 + len(columns))


def table(runs):
    rates = pool(runs)
    systems = in_order(rates)
    yield heading(systems)
    for (pattern, ranks), load in rates.items():
        cells = [f"{show(middle(load[system]))} ({show(min(load[system]))})"
                 if system in load else "" for system in systems]
        yield f"| {pattern} | {ranks} | " + " | ".join(cells) + " |"


def ratios(runs):
    """Sheaf's rate over each other's in the same round: the median of the rounds, and their range.

    The disk's is the one measured just before Sheaf. A first save is held against a first.
    """
    others = [system for system in in_order(pool(runs)) if system != "Sheaf"]
    series = {(run["load"], run["ranks"], run["round"], run["system"]): run["rates"]
              for run in runs if run.get("before", "Sheaf") == "Sheaf"}
    rows = defaultdict(lambda: defaultdict(list))
    for run in (run for run in runs if run["system"] == "Sheaf"):
        for (save, ours), other in product(enumerate(run["rates"]), others):
            if theirs := series.get((run["load"], run["ranks"], run["round"], other)):
                row = rows[run["load"] + ", later" * (save > 0), run["ranks"]]
                row[other].append((ours, theirs[min(save, len(theirs) - 1)]))
    yield heading(others)
    for (pattern, ranks), row in rows.items():
        yield f"| {pattern} | {ranks} | " + " | ".join(spread(row[other]) for other in others) + " |"


def spread(pairs):
    if not pairs:
        return ""
    times = [ours / theirs for ours, theirs in pairs]
    at_least = "> " * any(isinstance(theirs, Bound) for _, theirs in pairs)
    return f"{at_least}{statistics.median(times):.2f} ({min(times):.2f}-{max(times):.2f})"


def text(x, y, words, extra=""):
    return f'<text x="{x:.1f}" y="{y:.1f}" {extra}>{escape(words)}</text>'


def box(x, y, width, height, colour):
    return f'<rect x="{x:.1f}" y="{y:.1f}" width="{width:.1f}" height="{height}" fill="{colour}"/>'


def legend(styles, y):
    x = LEFT
    for colour, label in styles.values():
        yield box(x, y - 10, 11, 11, colour) + text(x + 15, y, label)
        x += 40 + 7 * len(label)


def bar(rates, colour, x, y, scale):
    if not rates:
        return text(x + 4, y + BAR - 3, "no result", 'font-size="11"')
    median, worst = middle(rates), min(rates)
    return (box(x, y, median * scale, BAR - 1, colour)
            + box(x + worst * scale, y + BAR / 2 - 1, (median - worst) * scale, 1, "#000")
            + text(x + median * scale + 4, y + BAR - 3, show(median), 'font-size="11"'))


def chart(runs):
    rates = pool(runs)
    styles = {system: STYLES.get(system, (OTHER_VERSION, system))
              for system in in_order(rates) if system not in ONLY_LISTED}
    rows, columns = (list(dict.fromkeys(names)) for names in zip(*rates))
    fastest = max(statistics.median(load[system])
                  for load in rates.values() for system in styles if system in load)
    scale, band = (COLUMN - FIGURE) / fastest, BAR * len(styles) + GAP
    width, height = LEFT + COLUMN * max(2, len(columns)), TOP + band * len(rows)
    yield (f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" '
           f'viewBox="0 0 {width} {height}" font-family="sans-serif" font-size="13" fill="#202124">')
    yield box(0, 0, width, height, "#fff")
    yield text(LEFT, 20, "MB/s saved and synced on one machine: the median, and a whisker to the worst",
               'font-weight="bold"')
    yield from legend(styles, 44)
    for column, ranks in enumerate(columns):
        yield text(LEFT + column * COLUMN, TOP - 8, f"{ranks} ranks", 'font-weight="bold"')
    for row, pattern in enumerate(rows):
        yield text(LEFT - 8, TOP + row * band + (band - GAP) / 2 + 4, PATTERNS.get(pattern, pattern),
                   'text-anchor="end"')
    for (pattern, ranks), load in rates.items():
        x, y = LEFT + columns.index(ranks) * COLUMN, TOP + rows.index(pattern) * band
        for index, (system, (colour, _)) in enumerate(styles.items()):
            yield bar(load.get(system), colour, x, y + index * BAR, scale)
    yield "</svg>"


def first_table(path: str) -> list[list[str]]:
    """The cells of a page's first table, without the rule under its heading."""
    lines = dropwhile(lambda line: not line.startswith("|"), Path(path).read_text().splitlines())
    names, _, *rows = ([cell.strip() for cell in line.split("|")[1:-1]] for line in takewhile(bool, lines))
    return [names, *rows]


def time_bars(cells: list[str], x: int, y: int) -> Iterator[str]:
    """A bar for each cell, such as "126 (98–222)", on a scale at which the longest fills the column."""
    medians = [re.sub(r" \(.*", "", cell) for cell in cells]
    bars = [(float(median.replace(",", "")), median, colour) for median, colour in zip(medians, MANUAL_COLOURS) if median]
    scale = (COLUMN - FIGURE) / max(time for time, _, _ in bars)
    for index, (time, label, colour) in enumerate(bars):
        top = y + index * BAR
        yield box(x, top, time * scale, BAR - 1, colour) + text(x + time * scale + 4, top + BAR - 3, label, 'font-size="11"')


def manual_chart(path: str) -> Iterator[str]:
    """A row of the table is named "MEDIUM: CALL". Each medium gets a column, and each call a group of bars."""
    (_, *systems), *rows = first_table(path)
    cells = {tuple(name.split(": ")): figures for name, *figures in rows}
    media, calls = (list(dict.fromkeys(names)) for names in zip(*cells))
    left = 2 * LEFT
    tops = [TOP]
    for call in calls:
        tops.append(tops[-1] + BAR * sum(map(bool, cells[media[0], call])) + GAP)
    width, height = left + COLUMN * len(media), tops[-1]
    yield (f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" '
           f'viewBox="0 0 {width} {height}" font-family="sans-serif" font-size="13" fill="#202124">')
    yield box(0, 0, width, height, "#fff")
    yield text(LEFT, 20, "Milliseconds on one machine with 32 ranks. Shorter is better, and each group has its own scale.",
               'font-weight="bold"')
    yield from legend({system: (colour, system) for system, colour in zip(systems, MANUAL_COLOURS)}, 44)
    for call, top, bottom in zip(calls, tops, tops[1:]):
        yield text(left - 8, (top + bottom - GAP) / 2 + 4, call, 'text-anchor="end"')
    for column, medium in enumerate(media):
        x = left + column * COLUMN
        yield text(x, TOP - 8, medium, 'font-weight="bold"')
        for call, top in zip(calls, tops):
            yield from time_bars(cells[medium, call], x, top)
    yield "</svg>"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", nargs="+")
    for name, view, what in [("table", table, "MB/s"), ("ratios", ratios, "Sheaf against the others")]:
        parser.add_argument(f"--{name}", dest="view", action="store_const", const=view, help=what)
    parser.add_argument("--manual", action="store_true", help="draw the first table of a Markdown page")
    args = parser.parse_args()
    print("\n".join(manual_chart(args.results[0]) if args.manual else (args.view or chart)(read(args.results))))


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Draws what compare.py printed, as SVG on standard output, or lists it as a Markdown table.

There is a row for each pattern and a column for each number of ranks. A bar is the rate of the
median save over all rounds, and its whisker reaches to the worst.
"""

import argparse
import json
import statistics
from collections import defaultdict
from html import escape

# Those that are drawn, in order. Any other version of Sheaf follows the first.
STYLES = {
    "Sheaf": ("#0b5cad", "Sheaf"),
    "ROMIO": ("#e08a1e", "ROMIO"),
    "OMPIO": ("#b5451b", "OMPIO"),
    "disk": ("#9aa0a6", "the limit: bare disk, less parity"),
}
OTHER_VERSION = "#8fbce6"
ONLY_LISTED = ["ROMIO-overwrite", "plain"]
PATTERNS = {
    "cirrus": "Cirrus-9",
    "records": "47 KB records",
    "holes": "40% holes",
    "tiny": "4 to 16 bytes",
    "tiny8": "8 bytes",
}
LEFT, COLUMN, FIGURE, TOP, BAR, GAP = 120, 360, 50, 80, 13, 12


def read(paths):
    """The rate of every save in MB/s, by pattern and ranks, and then by system."""
    rates = defaultdict(lambda: defaultdict(list))
    for path in paths:
        with open(path) as lines:
            for run in map(json.loads, lines):
                if run["round"] > 0 and "error" not in run:
                    found = rates[run["load"], run["ranks"]][run["system"]]
                    found += [run["bytes"] / seconds / 1e6 for seconds in run["seconds"]]
    return rates


def in_order(rates):
    present = dict.fromkeys(system for load in rates.values() for system in load)
    known = [*STYLES, *ONLY_LISTED]
    versions = [system for system in present if system not in known]
    return [system for system in known[:1] + versions + known[1:] if system in present]


def table(rates):
    systems = in_order(rates)
    yield "| pattern | ranks | " + " | ".join(systems) + " |"
    yield "| --- |" + " ---: |" * (1 + len(systems))
    for (pattern, ranks), load in rates.items():
        cells = [f"{statistics.median(load[system]):,.0f} ({min(load[system]):,.0f})"
                 if system in load else "" for system in systems]
        yield f"| {pattern} | {ranks} | " + " | ".join(cells) + " |"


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
    median, worst = statistics.median(rates), min(rates)
    return (box(x, y, median * scale, BAR - 1, colour)
            + box(x + worst * scale, y + BAR / 2 - 1, (median - worst) * scale, 1, "#000")
            + text(x + median * scale + 4, y + BAR - 3, f"{median:,.0f}", 'font-size="11"'))


def chart(rates):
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


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", nargs="+")
    parser.add_argument("--table", action="store_true")
    args = parser.parse_args()
    print("\n".join((table if args.table else chart)(read(args.results))))


if __name__ == "__main__":
    main()

"""The pieces of the file `grid`, which is one array of words. grid.c makes a rank's box or map from them."""
from typing import Any

import numpy as np

LEVELS = 4
COLUMNS = 256
WORD = 8
GRAINS = ("box", "map")


def on_every_level(first_cells: np.ndarray, width: int, span: int) -> np.ndarray:
    starts = (np.arange(LEVELS)[:, None] * (span // LEVELS) + WORD * first_cells).ravel()
    return np.ascontiguousarray(np.column_stack((starts, np.full(len(starts), WORD * width))), np.int64)


def cuts(random: np.random.Generator, length: int, parts: int) -> list[tuple[int, int]]:
    inner = sorted(random.choice(np.arange(1, length), parts - 1, replace=False).tolist())
    return list(zip([0, *inner], [*inner, length], strict=True))


def boxes(layout: dict[str, Any], random: np.random.Generator) -> list[np.ndarray]:
    """Uneven tiles. With a share below 1, some ranks have none, and the others only a corner of theirs."""
    ranks, span = layout["ranks"], layout["span"]
    across = random.choice([count for count in range(1, ranks + 1) if ranks % count == 0])
    rows = cuts(random, span // (WORD * LEVELS * COLUMNS), ranks // across)
    tiles = [(*down, *along) for down in rows for along in cuts(random, COLUMNS, across)]
    lists = []
    for index, (top, bottom, left, right) in enumerate(tiles):
        if layout["share"] < 1:
            is_idle = index > 0 and random.random() < 0.3
            bottom = top if is_idle else (top + bottom + 1) // 2
            left = (left + right) // 2
        lists.append(on_every_level(np.arange(top, bottom) * COLUMNS + left, right - left, span))
    return [lists[index] for index in random.permutation(ranks)]


def maps(layout: dict[str, Any], random: np.random.Generator) -> list[np.ndarray]:
    """Runs of cells that are dealt unevenly. A load may have ghosts, and a bad save has a cell that is owned twice."""
    ranks, span = layout["ranks"], layout["span"]
    cells = span // (WORD * LEVELS)
    run = random.choice([1, 4, 64])
    owners = np.repeat(random.choice(ranks, cells // run, p=random.dirichlet(np.full(ranks, 2))), run)
    is_held = random.random(cells) < layout["share"]
    ids = [np.flatnonzero(is_held & (owners == rank)) for rank in range(ranks)]
    if layout.get("shuffle"):
        ids = [random.permutation(mine) for mine in ids]
    if layout.get("overlap"):
        ids = [np.concatenate([mine, random.integers(0, cells, 50)]) for mine in ids]
    if layout.get("bad"):
        ids[-1] = np.append(ids[-1], np.flatnonzero(is_held)[0])
    return [on_every_level(mine, 1, span) for mine in ids]


def lists_of(layout: dict[str, Any]) -> list[np.ndarray]:
    deal = boxes if layout["grain"] == "box" else maps
    return deal(layout, np.random.default_rng(layout["seed"]))

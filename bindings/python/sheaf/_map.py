"""Which cells of an unstructured mesh a rank holds."""

import operator
from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from . import _native


class Map:
    """The ids of this rank's cells, in the order of its memory. Any number of arrays share one map.

    Ids count from 0. A negative one marks padding, which is neither saved nor loaded. A save takes
    the first `owned` cells, by default all, and a load fills all. The ids are copied.
    """

    def __init__(self, ids: ArrayLike, owned: int | None = None) -> None:
        # A mistake is kept for the call, so that all ranks learn of it and none is left waiting.
        self._made: _native.Map | Exception
        self._length = 0
        # Where its padding is not.
        self._filled: slice | NDArray[np.bool_] = slice(None)
        try:
            self._made = self._make(ids, owned)
        except (TypeError, ValueError, OverflowError, MemoryError) as error:
            self._made = error

    def _make(self, ids: ArrayLike, owned: int | None) -> _native.Map:
        given = np.asarray(ids)
        self._length = given.size
        if given.ndim != 1 or (given.size and given.dtype.kind not in "iu") or np.ma.is_masked(ids):
            raise ValueError(f"needs a plain list of integers, and not {given.dtype}{list(given.shape)}")
        if given.size and given.max() > np.iinfo(np.int64).max:
            raise ValueError(f"has cell {given.max()}, which is out of range")
        count = given.size if owned is None else operator.index(owned)
        if count < 0:
            raise ValueError(f"owns {count} cells")
        if given.size and given.min() < 0:
            self._filled = given >= 0
        return _native.Map(np.require(given, np.int64, ["C", "A"]).data, count)

    def __len__(self) -> int:
        return self._length


def native_mapping(
    name: str, cells: Map, axis: int | Sequence[int] | None, shape: Sequence[int], held: Sequence[int]
) -> tuple[_native.Map, int, int]:
    """The map of the array `name`, and the first and the end of its axes. `held` is the shape of its data."""
    if isinstance(cells._made, MemoryError):
        raise cells._made
    if isinstance(cells._made, Exception):
        raise ValueError(f"its map of {name} {cells._made}")
    if axis is None and len(shape) != 1:
        raise ValueError(f"its array {name} has a map, and so needs an axis")
    given = [operator.index(each) for each in np.atleast_1d(0 if axis is None else axis)]
    axes = [each + len(shape) if each < 0 else each for each in given]
    first, end = min(axes, default=-1), max(axes, default=0) + 1
    if axes != list(range(first, end)) or first < 0 or end > len(shape):
        raise ValueError(f"its map of {name} needs adjacent axes of {tuple(shape)} in order, and not {axis}")
    needed = (*shape[:first], len(cells), *shape[end:])
    if tuple(held) != needed:
        raise ValueError(f"its array {name} has the shape {tuple(held)}, but with its map it needs {needed}")
    return cells._made, first, end

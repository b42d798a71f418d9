"""Reading some cells of a stored array, with few pieces and few bytes that are not wanted."""

import math
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from ._arrays import Stored

# The wanted indices along one axis, in rising order.
Indices: TypeAlias = range | NDArray[np.integer[Any]]
# Reads (offset, length) pieces of the checkpoint, back to back.
Read: TypeAlias = Callable[[list[tuple[int, int]], memoryview], None]

# One more piece costs about as much time as reading so many more bytes.
PIECE_COST = 512
# The most pieces in one read, and the most bytes in one that has cells which are not wanted.
MOST_PIECES = 1 << 18
MOST_BUFFERED = 64 << 20


class Plan(NamedTuple):
    """A piece for each combination of the indices before `axis`.

    It covers that axis from its first wanted index to its last, and all of the later axes.
    """

    axis: int
    pieces: int
    length: int

    @property
    def bytes(self) -> int:
        return self.pieces * self.length


def read_cells(stored: Stored, wanted: Sequence[Indices], read: Read) -> NDArray[Any]:
    """The cells at every combination of the `wanted` indices, in the stored order."""
    step = -1 if stored.order == "F" else 1
    # From here on the order is C's. The extra axis lets a plan have a piece for each cell.
    shape, axes = [*stored.shape[::step], 1], [*wanted[::step], range(1)]
    cells = np.empty([len(indices) for indices in axes], stored.dtype)
    if cells.size:
        _fill(cells, axes, shape, stored.offset, read)
    return cells[..., 0].T if stored.order == "F" else cells[..., 0]


def _fill(
    cells: NDArray[Any], axes: list[Indices], shape: list[int], offset: int, read: Read
) -> None:
    strides = [math.prod(shape[axis + 1 :]) * cells.itemsize for axis in range(len(shape))]
    plans = [
        Plan(axis, math.prod(cells.shape[:axis]), (int(at[-1]) - int(at[0]) + 1) * strides[axis])
        for axis, at in enumerate(axes)
    ]
    plan = min(plans, key=lambda plan: plan.bytes + plan.pieces * PIECE_COST)
    # An index that is wanted twice can make up for one that is not wanted.
    is_exact = plan.bytes == cells.nbytes and all(isinstance(at, range) for at in axes[plan.axis :])
    if plan.pieces > MOST_PIECES or (plan.bytes > MOST_BUFFERED and not is_exact):
        # The axes before this one have one index each, so both halves are contiguous.
        axis = next(axis for axis, at in enumerate(axes) if len(at) > 1)
        for half in slice(len(axes[axis]) // 2), slice(len(axes[axis]) // 2, None):
            halved = [*axes[:axis], axes[axis][half], *axes[axis + 1 :]]
            _fill(cells[(slice(None),) * axis + (half,)], halved, shape, offset, read)
        return

    first = int(axes[plan.axis][0])
    starts = np.array(offset + first * strides[plan.axis], np.int64)
    for at, stride in zip(axes[: plan.axis], strides):
        starts = np.add.outer(starts, np.asarray(at, np.int64) * stride)
    buffer = cells if is_exact else np.empty(plan.bytes // cells.itemsize, cells.dtype)
    pieces = [(start, plan.length) for start in starts.ravel().tolist()]
    read(pieces, buffer.reshape(-1).view(np.uint8).data)
    if not is_exact:
        buffer = buffer.reshape(*cells.shape[: plan.axis], -1, *shape[plan.axis + 1 :])
        for axis in range(plan.axis, len(axes)):
            buffer = _take(buffer, axis, axes[axis], first if axis == plan.axis else 0)
        cells[...] = buffer


def _take(buffer: NDArray[Any], axis: int, at: Indices, first: int) -> NDArray[Any]:
    """The indices `at` along an axis, of which `buffer` has those from `first` on."""
    if isinstance(at, range):
        return buffer[(slice(None),) * axis + (slice(at.start - first, at.stop - first, at.step),)]
    return buffer.take(at - first, axis)

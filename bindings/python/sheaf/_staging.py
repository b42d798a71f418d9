"""What a program may give as an array, and the copy that stands in for one that is not plain memory."""

import itertools
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any, Literal, Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

Order: TypeAlias = Literal["C", "F"]
# An index of the cells that a load fills, which leaves out a halo, or a map's padding.
Interior: TypeAlias = tuple[slice | NDArray[np.bool_], ...]
# The address of some cells, the bytes of each, and the extent and the stride of each axis.
Strided: TypeAlias = tuple[int, int, list[tuple[int, int]]]


class HasDLPack(Protocol):
    """An array of another library, such as a tensor of PyTorch."""

    def __dlpack__(self) -> Any: ...


Cells: TypeAlias = NDArray[Any] | np.generic | HasDLPack | complex


def as_numpy(name: str, data: Any) -> NDArray[Any]:
    """`data` as a numpy array in the same memory. A scalar has none, so it becomes one that is read-only."""
    if isinstance(data, np.generic | int | float | complex):
        scalar = np.array(data)
        scalar.flags.writeable = False
        return scalar
    if isinstance(data, np.ndarray) and not isinstance(data, np.ma.MaskedArray):
        return np.asarray(data)
    if isinstance(data, np.ndarray) or not hasattr(data, "__dlpack__"):
        raise TypeError(f"its array {name} is of type {type(data).__name__}, not a plain array")
    # PyTorch's DLPack would drop the sign that such a view puts on its cells.
    if getattr(data, "is_neg", bool)():
        raise TypeError(f"its array {name} is a negated view; give its resolve_neg()")
    try:
        return np.from_dlpack(data)
    except (BufferError, RuntimeError, TypeError) as error:
        raise TypeError(f"its array {name} cannot be reached through DLPack: {error}") from error


@dataclass(frozen=True)
class Staged:
    """An array, and contiguous `cells` in the machine's byte order that stand for it in a call."""

    original: NDArray[Any]
    cells: NDArray[Any]
    interior: Interior

    @classmethod
    def of(cls, data: NDArray[Any], order: Order, interior: Interior = ()) -> "Staged":
        """This copies only a view with gaps, or an array of the other order or byte order."""
        native = data.dtype if data.dtype.isnative else data.dtype.newbyteorder("=")
        cells = np.asarray(data, native, order)
        if not data.flags.writeable:
            # A load is then refused, where it would have filled only the copy.
            cells.flags.writeable = False
        return cls(data, cells, interior)

    def memory(self) -> memoryview:
        """The bytes of the cells."""
        return self.cells.ravel("K").view(np.uint8).data

    def is_copy(self) -> bool:
        return self.cells is not self.original

    def destinations(self, others: Iterable[NDArray[Any]]) -> list[Strided]:
        """The cells that `hand_back` fills. A map's padding, which may have many runs, is cut out only if `others` may lie in it."""
        interior = self.interior
        if not all(isinstance(index, slice) for index in interior) and not any(_may_share(self.original, it) for it in others):
            interior = ()
        indices = [[index] if isinstance(index, slice) else _runs(index) for index in interior]
        views = (self.original[index] if index else self.original for index in itertools.product(*indices))
        return [(view.ctypes.data, view.itemsize, list(zip(view.shape, view.strides, strict=True))) for view in views]

    def hand_back(self) -> None:
        """Follows a load. Halo and padding are left alone, since they may be the cells of another block."""
        if self.cells is not self.original:
            self.original[self.interior] = self.cells[self.interior]


def _runs(is_chosen: NDArray[np.bool_]) -> list[slice]:
    edges = np.flatnonzero(np.diff(is_chosen, prepend=False, append=False)).tolist()
    return [slice(first, end) for first, end in zip(edges[::2], edges[1::2], strict=True)]


def _may_share(one: NDArray[Any], other: NDArray[Any]) -> bool:
    # With so much work numpy is exact for any slices. Beyond it, the answer is yes.
    work: Any = 10_000
    return bool(np.may_share_memory(one, other, max_work=work))

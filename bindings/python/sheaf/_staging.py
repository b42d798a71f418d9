"""What a program may give as an array, and the copy that stands in for one that is not plain memory."""

from dataclasses import dataclass
from typing import Any, Literal, Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from ._device import OnDevice, on_device

Order: TypeAlias = Literal["C", "F"]
# An index of the cells that a load fills, which leaves out a halo, or a map's padding.
Interior: TypeAlias = tuple[slice | NDArray[np.bool_], ...]


class HasDLPack(Protocol):
    """An array of another library, such as a tensor of PyTorch."""

    def __dlpack__(self) -> Any: ...


Cells: TypeAlias = NDArray[Any] | np.generic | HasDLPack | OnDevice | complex


def as_array(name: str, data: Any) -> NDArray[Any] | OnDevice:
    """`data` as an array in the same memory. A scalar has none, so it becomes one that is read-only."""
    if isinstance(data, OnDevice):
        return data
    if isinstance(data, np.generic | int | float | complex):
        scalar = np.array(data)
        scalar.flags.writeable = False
        return scalar
    if isinstance(data, np.ndarray) and not isinstance(data, np.ma.MaskedArray):
        return np.asarray(data)
    if isinstance(data, np.ndarray) or not hasattr(data, "__dlpack__"):
        raise TypeError(f"its array {name} is of type {type(data).__name__}, not a plain array")
    try:
        return on_device(data) or np.from_dlpack(data)
    except (BufferError, RuntimeError, TypeError) as error:
        raise TypeError(f"its array {name} cannot be reached through DLPack: {error}") from error


def is_contiguous(data: NDArray[Any] | OnDevice, order: Order) -> bool:
    return data.is_contiguous(order) if isinstance(data, OnDevice) else data.flags.c_contiguous if order == "C" else data.flags.f_contiguous


@dataclass(frozen=True)
class Staged:
    """An array, and contiguous `cells` in the machine's byte order that stand for it in a call."""

    original: NDArray[Any] | OnDevice
    cells: NDArray[Any] | OnDevice
    interior: Interior

    @classmethod
    def of(cls, name: str, data: NDArray[Any] | OnDevice, order: Order, interior: Interior = ()) -> "Staged":
        """This copies only a view with gaps, or an array of the other order or byte order."""
        if isinstance(data, OnDevice):
            if not data.is_contiguous(order):
                raise ValueError(f"its array {name} is on a GPU, and so must be contiguous in {order} order")
            return cls(data, data, interior)
        native = data.dtype if data.dtype.isnative else data.dtype.newbyteorder("=")
        cells = np.asarray(data, native, order)
        if not data.flags.writeable:
            # A load is then refused, where it would have filled only the copy.
            cells.flags.writeable = False
        return cls(data, cells, interior)

    def memory(self) -> memoryview | OnDevice:
        """The bytes of the cells."""
        return self.cells if isinstance(self.cells, OnDevice) else self.cells.ravel("K").view(np.uint8).data

    def hand_back(self) -> None:
        """Follows a load. Halo and padding are left alone, since they may be the cells of another block."""
        if isinstance(self.original, np.ndarray) and isinstance(self.cells, np.ndarray) and self.cells is not self.original:
            self.original[self.interior] = self.cells[self.interior]

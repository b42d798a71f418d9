"""Arrays on a GPU. Numpy is never given their address, which the host cannot touch."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any, Literal

import numpy as np

from . import _native
from ._types import dtype_of

# DLPack's numbers for CUDA's plain and managed memory.
_CUDA, _MANAGED = 2, 13
# And for each kind of cell.
_KINDS = {0: "int{}", 1: "uint{}", 2: "float{}", 4: "bfloat{}", 5: "complex{}", 6: "bool", 10: "float8_e4m3fn", 12: "float8_e5m2"}


@dataclass(frozen=True)
class OnDevice:
    """As much of a numpy array as a call needs. `strides` count cells, and without them it is in C's order."""

    address: int
    dtype: np.dtype[Any]
    shape: tuple[int, ...]
    owner: object = field(repr=False)
    strides: Sequence[int] | None = None
    is_writable: bool = True

    @property
    def ndim(self) -> int:
        return len(self.shape)

    @property
    def itemsize(self) -> int:
        return self.dtype.itemsize

    @property
    def nbytes(self) -> int:
        return math.prod(self.shape) * self.itemsize

    def is_contiguous(self, order: Literal["C", "F"]) -> bool:
        def stride(axis: int, order: str) -> int:
            return math.prod(self.shape[axis + 1 :] if order == "C" else self.shape[:axis])

        strides = self.strides or [stride(axis, "C") for axis in range(self.ndim)]
        return not self.nbytes or all(strides[axis] == stride(axis, order) for axis in range(self.ndim) if self.shape[axis] > 1)


def on_device(data: Any) -> OnDevice | None:
    """What DLPack says of `data`, if only a GPU can reach that."""
    kind = data.__dlpack_device__()[0] if hasattr(data, "__dlpack_device__") else None
    if kind not in (_CUDA, _MANAGED):
        return None
    # For stream 1, which is the default one, a library must first launch whatever it has put off.
    try:
        capsule = data.__dlpack__(stream=1, max_version=(1, 0))
    except TypeError:
        capsule = data.__dlpack__(stream=1)
    address, is_writable, (code, bits, lanes), shape, strides = _native.describe_capsule(capsule)
    if kind == _MANAGED:
        # Numpy can reach that, and copies it if it has gaps.
        _native.wait_for_kernels(address)
        return None
    if code not in _KINDS or lanes != 1 or (dtype := dtype_of(_KINDS[code].format(bits))).itemsize * 8 != bits:
        raise TypeError(f"Sheaf has no cells of type {code} with {lanes} times {bits} bits")
    return OnDevice(address, dtype, tuple(shape), capsule, strides, is_writable)

"""A tensor's cells, as Sheaf's blocks."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch.distributed._functional_collectives import AsyncCollectiveTensor
from torch.distributed.tensor import DTensor

from .._arrays import Block
from .._types import dtype_of
from ._shards import Box
from ._state import dtype_name

_IN_NUMPY = {
    *("bool", "float16", "float32", "float64", "complex64", "complex128"),
    *(f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)),
}
_IN_SHEAF = {"bfloat16", "float8_e4m3fn", "float8_e5m2"}
_INTEGERS = {1: "uint8", 2: "int16", 4: "int32", 8: "int64"}
# In words. It is odd, so that flips of every word's top bit do not cancel.
_CHECKSUM_ROW = 1021


def local_of(name: str, tensor: torch.Tensor) -> torch.Tensor:
    """The cells that this rank holds, in their own memory."""
    with torch.no_grad():
        local = tensor.to_local() if isinstance(tensor, DTensor) else tensor
    if isinstance(local, AsyncCollectiveTensor):
        local = local.wait()
    if type(local) not in (torch.Tensor, torch.nn.Parameter):
        raise TypeError(f"its tensor {name} is a {type(local).__name__}, which may have more state than its cells")
    if local.is_meta:
        raise TypeError(f"its tensor {name} is on the meta device, and so has no cells")
    if local.layout != torch.strided or local.is_quantized or local.is_nested:
        raise TypeError(f"its tensor {name} is sparse, quantized or nested; give its parts as dense tensors")
    if local.numel() and local.untyped_storage().nbytes() == 0:
        raise ValueError(f"its tensor {name} has had its memory freed")
    return local.detach()


def dense(local: torch.Tensor) -> torch.Tensor:
    """The same values, in contiguous memory that has them as they are."""
    return local.resolve_conj().resolve_neg().contiguous()


def bits(local: torch.Tensor) -> torch.Tensor:
    """The bytes of the values, in a row."""
    cells = dense(local)
    return cells.as_strided([cells.numel()], [1]).view(torch.uint8)


def same_bits(name: str, one: torch.Tensor, other: torch.Tensor) -> bool:
    """Whether this rank has the same cells of both."""
    one, other = local_of(name, one), local_of(name, other)
    if (one.dtype, one.shape) != (other.dtype, other.shape):
        return False
    places = [(it.device, it.data_ptr(), it.stride(), it.is_conj(), it.is_neg()) for it in (one, other)]
    return places[0] == places[1] or bool(torch.equal(bits(one), bits(other).to(one.device)))


class _Memory:
    """A dense tensor on the host, for numpy. PyTorch's own `numpy()` would keep it from ever being resized."""

    def __init__(self, host: torch.Tensor, dtype: np.dtype[Any]) -> None:
        self.host = host
        self.__array_interface__ = {"version": 3, "shape": tuple(host.shape), "typestr": dtype.str, "data": (host.data_ptr(), False)}


def as_numpy(local: torch.Tensor) -> NDArray[Any]:
    """This copies only a tensor that is on a device or not dense. A type that Sheaf lacks becomes integers."""
    host, element = dense(local).cpu(), dtype_name(local.dtype)
    dtype = np.dtype(element if element in _IN_NUMPY else _INTEGERS[host.element_size()])
    cells = np.asarray(_Memory(host, dtype)) if host.numel() else np.empty(host.shape, dtype)
    return cells.view(dtype_of(element)) if element in _IN_SHEAF else cells


def blocks(local: torch.Tensor, shape: Sequence[int], boxes: Sequence[Box]) -> list[Block]:
    """A rank without boxes gives an empty block, so that the array is listed all the same."""
    if not boxes:
        return [Block(as_numpy(torch.empty([0] * len(shape), dtype=local.dtype, device="cpu")), shape, [0] * len(shape))]
    cells = as_numpy(local)
    # Indexing a scalar would copy it.
    return [Block(cells[place] if place else cells, shape, start) for start, place in boxes]


def checksum(local: torch.Tensor) -> bytes:
    """The sums of the rows and columns of a table of the bytes. They are made where the tensor is, at its memory's speed."""
    cells = bits(local)
    if cells.storage_offset() % 8:
        cells = cells.clone()
    rows = cells.numel() // (8 * _CHECKSUM_ROW)
    parts = [cells[rows * 8 * _CHECKSUM_ROW :]]
    if rows:
        table = cells[: rows * 8 * _CHECKSUM_ROW].view(torch.int64).view(rows, _CHECKSUM_ROW)
        parts += [table.sum(0), table.sum(1)]
    return b"".join(as_numpy(part).tobytes() for part in parts)

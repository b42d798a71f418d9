"""Numpy arrays as blocks."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from . import _native
from ._map import Map, native_mapping
from ._metadata import Attrs, PlainMetadata, plain_attrs, plain_dims
from ._staging import Cells, Order, Staged, Strided, as_numpy
from ._types import CHAR, dtype_of, element_of, text_length, with_fastest, without_fastest


@dataclass(frozen=True)
class Block:
    """This rank's part of an array of `shape`, which begins at the index `start`.

    `data` includes the halo, which is neither saved nor loaded. It is copied unless it is contiguous in `order`.
    `halo` gives the cells at each end of every axis, or a (before, after) pair for each axis.
    `dims` has a name for each axis, and `attrs` the array's attributes. Ranks that give one must agree.

    A block with a `map` has no start and no halo. The map's ids count through `axis`, or through a
    tuple of adjacent axes in the array's order. `data` has one axis, as long as the map, in their
    place, and the whole of every other axis.
    """

    data: Cells
    shape: Sequence[int]
    start: Sequence[int] | None = None
    halo: int | Sequence[tuple[int, int]] = 0
    order: Order = "C"
    dims: Sequence[str] = ()
    attrs: Attrs = field(default_factory=dict)
    map: Map | None = None
    axis: int | Sequence[int] | None = None


@dataclass(frozen=True)
class Whole:
    """An array that is the same on every rank, with a name for each axis, and attributes."""

    data: Cells
    dims: Sequence[str] = ()
    attrs: Attrs = field(default_factory=dict)


# A plain array or a scalar is whole, and the same on every rank. A list of blocks stands for one.
Arrays: TypeAlias = Mapping[str, Block | Sequence[Block] | Whole | Cells]
# Making a union takes longer than the test that uses it.
_LISTS = (list, tuple)
_WITH_METADATA = (Block, Whole)


@dataclass(frozen=True)
class Stored:
    """An array in a checkpoint, and the offset of its first byte."""

    dtype: np.dtype[Any]
    shape: tuple[int, ...]
    order: Order
    offset: int
    dims: tuple[str, ...] = ()
    attrs: Attrs = field(default_factory=dict, hash=False)
    # Whether it is stored with one more axis, which is the length of its texts.
    _has_length_axis: bool = field(default=False, repr=False)


def stored_array(
    element: str, shape: Sequence[int], is_fortran: bool, offset: int, dims: Sequence[str], attrs: Attrs
) -> Stored:
    """An array of a checkpoint, as numpy sees it."""
    order: Order = "F" if is_fortran else "C"
    length = text_length(element, shape, is_fortran)
    if length is None:
        return Stored(dtype_of(element), tuple(shape), order, offset, tuple(dims), attrs)
    shape, dims = without_fastest(shape, is_fortran), without_fastest(dims, is_fortran)
    return Stored(np.dtype(f"S{length}"), shape, order, offset, dims, attrs, _has_length_axis=True)


class NativeBlock(NamedTuple):
    name: str
    element: str
    is_fortran: bool
    shape: list[int]
    part: tuple[list[int], list[int]] | None
    halo: tuple[list[int], list[int]]
    memory: memoryview
    staged: Staged
    mapping: tuple[_native.Map, int, int] | None = None
    stands_for: list[Strided] | None = None


Described: TypeAlias = NativeBlock | _native.PlainBlock


def describe(arrays: Arrays, stored: Callable[[], Mapping[str, Stored]] | None = None) -> list[Described]:
    """The blocks for a save, or for a load from the arrays that `stored` gives."""
    listed = list(_one_by_one(arrays))
    _native.ensure_room_for_blocks(len(listed))
    if stored is None:
        return [_plain(name, value) or _block(name, value, {}) for name, value in listed]
    blocks = [_plain(name, value) or _block(name, value, stored()) for name, value in listed]
    if not any(isinstance(block, NativeBlock) and block.staged.is_copy() for block in blocks):
        return blocks
    # The library refuses a load into shared memory, and so must know what each copy stands for.
    pairs = zip(blocks, listed, strict=True)
    given = [block.staged.original if isinstance(block, NativeBlock) else value.data for block, (_, value) in pairs]
    for at, block in enumerate(blocks):
        if isinstance(block, NativeBlock) and block.staged.is_copy():
            stands_for = block.staged.destinations(other for place, other in enumerate(given) if place != at)
            _native.ensure_room_for_blocks(len(stands_for))
            blocks[at] = block._replace(stands_for=stands_for)
    return blocks


def hand_back(blocks: list[Described]) -> None:
    """Follows a load."""
    for block in blocks:
        if isinstance(block, NativeBlock):
            block.staged.hand_back()


def describe_metadata(arrays: Arrays, attrs: Attrs | None) -> PlainMetadata:
    """The dimension names and attributes for a save."""
    of_arrays = [
        (name, _dims(name, value), plain_attrs(value.attrs))
        for name, value in _one_by_one(arrays)
        if isinstance(value, _WITH_METADATA) and not _is_bare(value)
    ]
    return plain_attrs(attrs or {}), of_arrays


def _is_bare(value: Block | Whole) -> bool:
    return isinstance(value.dims, tuple) and not value.dims and value.attrs == {}


def _plain(name: str, value: Any) -> _native.PlainBlock | None:
    is_of_numpy = isinstance(value, Block) and type(value.data) is np.ndarray
    return _native.plain_block(name, value) if is_of_numpy else None


def _one_by_one(arrays: Arrays) -> Iterator[tuple[str, Any]]:
    """Each array with its name, and each block of a list."""
    for name, value in arrays.items():
        if isinstance(value, _LISTS) and all(isinstance(item, Block) for item in value):
            yield from ((name, block) for block in value)
        else:
            yield name, value


def _block(name: str, value: Any, stored: Mapping[str, Stored]) -> NativeBlock:
    block = _part(name, value) if isinstance(value, Block) else _whole(name, value, stored)
    if block.element != CHAR:
        return block
    length = block.staged.cells.itemsize
    found = stored.get(name)
    if found and not found._has_length_axis and length == 1:
        return block
    if len(block.shape) < 2:
        # Such a list has no order, but its characters have. A save takes C's, as Fortran's does.
        block = block._replace(is_fortran=found is not None and found.order == "F")
    return _with_length_axis(block, length)


def _with_length_axis(block: NativeBlock, length: int) -> NativeBlock:
    def extended(axes: list[int], fastest: int) -> list[int]:
        return with_fastest(axes, fastest, block.is_fortran)

    part, mapping = block.part, block.mapping
    if part is not None:
        part = extended(part[0], 0), extended(part[1], length)
    if mapping is not None and block.is_fortran:
        mapping = mapping[0], mapping[1] + 1, mapping[2] + 1
    halo = extended(block.halo[0], 0), extended(block.halo[1], 0)
    return block._replace(shape=extended(block.shape, length), part=part, halo=halo, mapping=mapping)


def _dims(name: str, value: Block | Whole) -> list[str]:
    dims = plain_dims(name, value.dims)
    data = value.data
    if not dims or not isinstance(data, np.ndarray | np.generic) or data.dtype.kind != "S":
        return dims
    is_fortran = value.order == "F" if isinstance(value, Block) else data.flags.fnc
    # This is xarray's name for such an axis.
    return with_fastest(dims, f"string{data.itemsize}", is_fortran and len(dims) > 1)


def _whole(name: str, value: Whole | Cells, stored: Mapping[str, Stored]) -> NativeBlock:
    data = as_numpy(name, value.data if isinstance(value, Whole) else value)
    is_fortran = data.flags.f_contiguous
    # An array such as one of shape (5, 1) is in both orders, and a view with gaps in neither. Those suit whichever is stored.
    if data.flags.c_contiguous == is_fortran:
        is_fortran = name in stored and stored[name].order == "F"
    staged = Staged.of(data, "F" if is_fortran else "C")
    element, zeros = element_of(name, staged.cells.dtype), [0] * data.ndim
    return NativeBlock(name, element, is_fortran, list(data.shape), None, (zeros, zeros), staged.memory(), staged)


def _mapped(name: str, block: Block, cells: Map) -> NativeBlock:
    staged = Staged.of(as_numpy(name, block.data), block.order)
    element, shape = element_of(name, staged.cells.dtype), list(block.shape)
    if block.start is not None or np.any(block.halo):
        raise ValueError(f"its array {name} has a map, and so no start or halo; list ghosts in the map")
    if any(length < 0 for length in shape):
        raise ValueError(f"its array {name} has a negative extent")
    mapping = native_mapping(name, cells, block.axis, shape, staged.cells.shape)
    _, first_axis, _ = mapping
    staged = replace(staged, interior=(*[slice(None)] * first_axis, cells._filled))
    zeros = [0] * len(shape)
    return NativeBlock(name, element, block.order == "F", shape, None, (zeros, zeros), staged.memory(), staged, mapping)


def _part(name: str, block: Block) -> NativeBlock:
    if block.order not in ("C", "F"):
        raise ValueError(f"its array {name} has the order {block.order!r}, which is neither C nor F")
    if block.map is not None:
        return _mapped(name, block, block.map)
    if block.start is None or block.axis is not None:
        raise ValueError(f"its array {name} needs either a start, or a map and its axis")
    data = as_numpy(name, block.data)
    halo = [(block.halo, block.halo)] * data.ndim if isinstance(block.halo, int) else block.halo
    if {len(block.shape), len(block.start), len(halo)} != {data.ndim}:
        raise ValueError(f"its array {name} needs a shape, a start and a halo of {data.ndim} axes")
    before, after = [ends[0] for ends in halo], [ends[1] for ends in halo]
    count = [held - sum(ends) for held, ends in zip(data.shape, halo)]
    if any(cells < 0 for cells in [*block.shape, *block.start, *before, *after, *count]):
        raise ValueError(f"its array {name} has a negative extent, or is smaller than its halo")
    interior = tuple(slice(first, first + cells) for first, cells in zip(before, count))
    staged = Staged.of(data, block.order, interior)
    element, part = element_of(name, staged.cells.dtype), (list(block.start), count)
    return NativeBlock(name, element, block.order == "F", list(block.shape), part, (before, after), staged.memory(), staged)

"""Numpy's types as Sheaf's, and back.

Sheaf stores texts as characters, along one more axis that varies fastest. Python never sees that axis.
"""

import importlib
from collections.abc import Sequence
from typing import Any, TypeVar

import numpy as np

CHAR = "char"
# Numpy has these only from the package ml_dtypes. Without it, each is a record of one field, which has its bits.
_BITS = {"bfloat16": np.uint16, "float8_e4m3fn": np.uint8, "float8_e5m2": np.uint8}
_RECORDS = {name: np.dtype([(name, bits)]) for name, bits in _BITS.items()}
_LONGEST_TEXT = 2**31 - 1

Item = TypeVar("Item")


def element_of(name: str, dtype: np.dtype[Any]) -> str:
    """Sheaf's name for the type of the array `name`."""
    if dtype.kind == "S":
        return CHAR
    if dtype.isnative and (dtype.kind in "biufc" or dtype.name in _BITS):
        return str(dtype.name)
    for element, record in _RECORDS.items():
        if dtype == record:
            return element
    advice = "; numpy.char.encode gives bytes, which it can" if dtype.kind == "U" else ""
    raise TypeError(f"its array {name} cannot hold {dtype}{advice}")


def dtype_of(element: str) -> np.dtype[Any]:
    """The type of one stored cell."""
    if element not in _BITS:
        return np.dtype("S1" if element == CHAR else element)
    try:
        scalar: type[np.generic] = getattr(importlib.import_module("ml_dtypes"), element)
    except ImportError:
        return _RECORDS[element]
    return np.dtype(scalar)


def text_length(element: str, shape: Sequence[int], is_fortran: bool) -> int | None:
    """The length of a stored array's texts, if it has texts that numpy can hold."""
    if element != CHAR or not shape:
        return None
    length = shape[0 if is_fortran else -1]
    return length if 0 < length <= _LONGEST_TEXT else None


def with_fastest(axes: Sequence[Item], fastest: Item, is_fortran: bool) -> list[Item]:
    return [fastest, *axes] if is_fortran else [*axes, fastest]


def without_fastest(axes: Sequence[Item], is_fortran: bool) -> tuple[Item, ...]:
    return tuple(axes[1:] if is_fortran else axes[:-1])

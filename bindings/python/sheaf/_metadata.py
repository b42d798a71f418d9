"""Dimension names and attributes, to and from the plain lists that the native part takes."""

import math
from collections.abc import Mapping, Sequence
from typing import Any, TypeAlias

import numpy as np

# Each value is a text, a number, or a list of numbers.
Attrs: TypeAlias = Mapping[str, Any]

PlainValue: TypeAlias = str | list[int] | list[float]
PlainAttrs: TypeAlias = list[tuple[str, PlainValue]]
PlainMetadata: TypeAlias = tuple[PlainAttrs, list[tuple[str, list[str], PlainAttrs]]]


def plain_dims(array: str, dims: Sequence[str]) -> list[str]:
    if isinstance(dims, str):
        raise TypeError(f"the dims of {array} must be a list of names, such as [{dims!r}]")
    return list(dims)


def plain_attrs(attrs: Attrs) -> PlainAttrs:
    return [(name, _plain(name, value)) for name, value in attrs.items()]


def _plain(name: str, value: object) -> PlainValue:
    if isinstance(value, str):
        return value
    if type(value) is float or (type(value) is int and -(2**63) <= value < 2**63):
        return [value]
    numbers = np.atleast_1d(np.asarray(value))
    if numbers.ndim > 1 or numbers.dtype.kind not in "biuf":
        raise TypeError(f"its attribute {name} must be a text, a number or a list of numbers")
    # The type that numpy finds for a mixed list may have rounded some of its items.
    items = value if isinstance(value, Sequence) else numbers
    if any(isinstance(part, np.ma.MaskedArray) and np.any(part.mask) for part in (value, *items)):
        raise ValueError(f"its attribute {name} has masked numbers, which would be saved without their mask")
    exact = [np.asarray(item).item() for item in items]
    if all(isinstance(number, int) for number in exact):
        if any(number >= 2**63 for number in exact):
            raise ValueError(f"its attribute {name} is 2^63 or more")
        return [int(number) for number in exact]
    for number in exact:
        if float(number) != number and not math.isnan(number):
            raise ValueError(f"its attribute {name} has {number}, which a float64 would round")
    return [float(number) for number in exact]


def numpy_attrs(attrs: PlainAttrs) -> dict[str, Any]:
    """One number is a plain number, and several are an array."""
    return {
        name: value if isinstance(value, str) else value[0] if len(value) == 1 else np.array(value)
        for name, value in attrs
    }

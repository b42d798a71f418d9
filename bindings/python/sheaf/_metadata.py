"""Dimension names and attributes, to and from the plain lists that the native part takes."""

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
    numbers = np.atleast_1d(np.asarray(value))
    if numbers.ndim > 1 or numbers.dtype.kind not in "biuf":
        raise TypeError(f"its attribute {name} must be a text, a number or a list of numbers")
    if numbers.dtype.kind == "f":
        return [float(number) for number in numbers]
    if any(int(number) >= 2**63 for number in numbers):
        raise ValueError(f"its attribute {name} is 2^63 or more")
    return [int(number) for number in numbers]


def numpy_attrs(attrs: PlainAttrs) -> dict[str, Any]:
    """One number is a plain number, and several are an array."""
    return {
        name: value if isinstance(value, str) else value[0] if len(value) == 1 else np.array(value)
        for name, value in attrs
    }

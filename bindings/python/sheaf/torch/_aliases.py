"""A state may have one object under two names, although the checkpoint has two values for them."""

import json
from collections.abc import Mapping
from typing import Any

import numpy as np
import torch

from ._state import NotPlain, encode
from ._tensors import same_bits


class Filled:
    """The objects that one load has changed in place."""

    def __init__(self) -> None:
        # Each is kept, so that no other gets its id.
        self._by_id: dict[int, tuple[object, str, Any]] = {}

    def rival(self, name: str, target: object, value: Any) -> str | None:
        """The name under which `target` has been given another value. If there is none, it is to get this one."""
        _, first, earlier = self._by_id.setdefault(id(target), (target, name, value))
        return None if _is_same(name, earlier, value) else first

    def claim(self, name: str, target: object, value: Any) -> None:
        """The same for an object of which the load can make no second."""
        if first := self.rival(name, target, value):
            raise ValueError(f"its {name} and {first} are one object, but differ in the checkpoint")


def _is_same(name: str, one: Any, other: Any) -> bool:
    if one is other:
        return True
    if type(one) is not type(other):
        return False
    if isinstance(one, torch.Tensor):
        return same_bits(name, one, other)
    if isinstance(one, np.ndarray):
        return (one.dtype, one.shape, one.tobytes()) == (other.dtype, other.shape, other.tobytes())
    if isinstance(one, Mapping):
        return _is_same(name, list(one.items()), list(other.items()))
    if isinstance(one, list | tuple):
        return len(one) == len(other) and all(_is_same(name, a, b) for a, b in zip(one, other, strict=True))
    try:
        # Unlike `==`, this tells 0.0 from -0.0, and finds NaN equal to itself.
        return json.dumps(encode(one)) == json.dumps(encode(other))
    except NotPlain:
        return False

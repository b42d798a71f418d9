"""The parts of a state, and how a checkpoint names and describes them. docs/formats.md has the format."""

import hashlib
import json
import re
from collections import Counter, OrderedDict
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import torch

# Keys have their # escaped, so no part of a state has these names.
VERSION_NAME, VERSION = "#sheaf.torch", 1
KEYS = "/#keys "
DICTIONARIES: dict[str, type[dict[Any, Any]]] = {kind.__name__: kind for kind in (dict, OrderedDict, Counter)}
SEQUENCES: dict[str, Any] = {"list": list, "tuple": tuple, "Size": torch.Size}
_SETS: dict[str, Any] = {"set": set, "frozenset": frozenset}
# This leaves room for a suffix within Sheaf's 255 bytes.
_LONGEST_NAME = 200
_ESCAPED = re.compile("[%/#\x00-\x1f\x7f-\x9f\ud800-\udfff]")


@dataclass
class PerRank:
    """A value of which each rank has its own, such as a generator.

    It loads only on as many ranks as saved it. On another number the load is refused, unless this is
    `optional`: it then keeps its value. `is_loaded` says which the last load did.
    """

    value: Any
    optional: bool = False
    is_loaded: bool = field(default=False, init=False)


class NotPlain(TypeError):
    """A value is, or holds, something that `encode` does not know."""


def encode(value: Any) -> Any:
    """A plain value in JSON's terms. Types must match exactly, since a subclass would come back as its base."""
    kind = type(value)
    if value is None or kind in (bool, int, float, str):
        return value
    if kind in SEQUENCES.values():
        return [kind.__name__, *map(encode, value)]
    if kind in _SETS.values():
        return [kind.__name__, *sorted(map(encode, value), key=json.dumps)]
    if kind is bytes:
        return ["bytes", value.hex()]
    if kind is complex:
        return ["complex", value.real, value.imag]
    if kind is torch.dtype:
        return ["dtype", dtype_name(value)]
    if isinstance(value, np.generic) and value.dtype.kind in "biufc":
        return ["numpy", value.dtype.str, value.tobytes().hex()]
    raise NotPlain(kind.__name__)


def decode(encoded: Any) -> Any:
    match encoded:
        case ["bytes", digits]:
            return bytes.fromhex(digits)
        case ["complex", real, imaginary]:
            return complex(real, imaginary)
        case ["dtype", name]:
            return dtype_named(name)
        case ["numpy", dtype, digits]:
            return np.frombuffer(bytes.fromhex(digits), dtype)[0]
        case [kind, *items]:
            return (SEQUENCES | _SETS)[kind](map(decode, items))
    return encoded


def dtype_name(dtype: torch.dtype) -> str:
    return str(dtype).removeprefix("torch.")


def dtype_named(name: str) -> torch.dtype:
    if not isinstance(dtype := vars(torch).get(name), torch.dtype):
        raise TypeError(f"the checkpoint has the type {name}, which this PyTorch lacks")
    return dtype


def digest(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:32]


def name_of(parent: str, key: Any) -> str:
    """The name of an item of `parent`, which is empty for the whole state. No two keys have the same one."""
    try:
        part = _escaped(key) or "%" if type(key) is str else "#" + _escaped(json.dumps(encode(key)))
    except NotPlain as kind:
        raise TypeError(f"its {parent or 'state'} has a key of type {kind}, which is no plain value") from None
    name = f"{parent}/{part}" if parent else part
    if len(name.encode()) <= _LONGEST_NAME:
        return name
    return f"{name.encode()[: _LONGEST_NAME - 40].decode(errors='ignore')}#{digest(name)}"


def _escaped(text: str) -> str:
    return _ESCAPED.sub(lambda found: f"%{ord(found[0]):x};", text)


def has_state(value: Any) -> bool:
    """Whether this is an object such as a module, an optimizer or a generator."""
    return isinstance(value, torch.Generator) or (hasattr(value, "state_dict") and hasattr(value, "load_state_dict"))


def state_of(holder: Any) -> Any:
    return holder.get_state() if isinstance(holder, torch.Generator) else holder.state_dict()

"""Matching a state with a checkpoint. Nothing in the state changes until all of it has matched and the cells have come."""

import copy
import json
from collections import defaultdict
from collections.abc import Callable, Mapping, MutableMapping
from typing import Any, TypeAlias

import numpy as np
import torch
from torch.distributed.tensor import DTensor

from .._arrays import Arrays
from .._job import Checkpoint, Job
from ._filling import Filling
from ._state import DICTIONARIES, KEYS, SEQUENCES, VERSION, VERSION_NAME, PerRank, decode, dtype_named, has_state, name_of, state_of

# Puts the plain values of a part of the state in place, and gives that part.
Restore: TypeAlias = Callable[[], Any]


class Loader:
    """In its methods `given` is what the state has under a name, or None. A part `is_open` if it may gain and lose tensors."""

    def __init__(self, job: Job, state: MutableMapping[Any, Any]) -> None:
        self.job, self.state = job, state

    def layout_for(self, found: Checkpoint) -> Arrays:
        """The blocks to load. This is called again if the job has to try another checkpoint."""
        if not isinstance(self.state, MutableMapping):
            raise TypeError(f"its state is a {type(self.state).__name__}, and must be a dictionary")
        if (version := found.attrs.get(VERSION_NAME)) != VERSION:
            raise ValueError(f"checkpoint {found.number} was not saved by {'this version of ' if version else ''}sheaf.torch")
        self.found, self.filling = found, Filling()
        # Each list of keys that some rank's dictionary had.
        self.keys: dict[str, list[str]] = defaultdict(list)
        for attribute, keys in found.attrs.items():
            if KEYS in attribute:
                self.keys[attribute.rpartition(KEYS)[0]].append(keys)
        # The parameter for each dictionary of an optimizer's state.
        self.parameters: dict[str, torch.Tensor] = {}
        self.entries = {key: self._part(name_of("", key), given, False) for key, given in self.state.items()}
        return self.filling.layout()

    def finish(self) -> None:
        self.filling.finish()
        self.state.update({key: restore() for key, restore in self.entries.items()})

    def _part(self, name: str, given: Any, is_open: bool, parameter: torch.Tensor | None = None) -> Restore:
        if name not in self.found.attrs:
            raise ValueError(f"it asks for {name}, which checkpoint {self.found.number} does not have")
        if has_state(given):
            return self._holder(name, given)
        kind, detail, *_ = json.loads(self.found.attrs[name])
        if kind == "ranks" and (isinstance(given, PerRank) or given is None):
            return self._per_rank(name, given or PerRank(None), detail, is_open)
        if kind in ("tensor", "dtensor", "ndarray") and given is None:
            if not is_open:
                raise ValueError(f"checkpoint {self.found.number} has the tensor {name}, but its state has none to fill")
            given = self._new_tensor(name, kind, dtype_named(detail), parameter)
        if kind in ("tensor", "dtensor", "ndarray") and isinstance(given, torch.Tensor | np.ndarray):
            return self._tensor(name, given, dtype_named(detail))
        if kind == "dict" and (isinstance(given, MutableMapping) or given is None):
            return self._dictionary(name, given, detail, is_open)
        if kind in SEQUENCES and (type(given) in (list, tuple) or given is None):
            return self._sequence(name, given, kind, detail, is_open)
        if kind == "value" and (is_open or not _must_be_filled(given)):
            value = decode(detail)
            return lambda: _replaced(given, value)
        saved = "a PerRank" if kind == "ranks" else f"a {kind}"
        raise TypeError(f"its {name} is a {type(given).__name__}, but checkpoint {self.found.number} has {saved}")

    def _tensor(self, name: str, given: Any, dtype: torch.dtype) -> Restore:
        tensor = torch.from_numpy(given) if isinstance(given, np.ndarray) else given
        asked, saved = (f"{it}{list(shape)}" for it, shape in [(tensor.dtype, tensor.shape), (dtype, self._shape(name))])
        if asked != saved:
            raise ValueError(f"it asks for {name} as {asked}, but checkpoint {self.found.number} has {saved}")
        self.filling.add(name, tensor)
        return lambda: given

    def _shape(self, name: str) -> tuple[int, ...]:
        if name not in self.found.arrays:
            raise ValueError(f"no rank that saved checkpoint {self.found.number} held {name}")
        return self.found.arrays[name].shape

    def _new_tensor(self, name: str, kind: str, dtype: torch.dtype, parameter: torch.Tensor | None) -> Any:
        shape = self._shape(name)
        if kind == "ndarray":
            return np.empty(shape, self.found.arrays[name].dtype)
        if parameter is not None and shape == parameter.shape and (shape or kind == "dtensor"):
            return torch.empty_like(parameter, dtype=dtype)
        is_sharded = kind == "dtensor" if parameter is None else isinstance(parameter, DTensor) and (kind == "dtensor" or shape)
        if is_sharded:
            advice = "put the optimizer itself in the state" if parameter is None else "have the optimizer make a step first"
            raise ValueError(f"its state has no DTensor to say how {name} is to be sharded; for an optimizer's, {advice}")
        return torch.empty(shape, dtype=dtype, device="cpu")

    def _dictionary(self, name: str, given: MutableMapping[Any, Any] | None, kind: str, is_open: bool) -> Restore:
        if given is None and kind not in DICTIONARIES:
            raise TypeError(f"checkpoint {self.found.number} has {name} as a {kind}, so its state needs one to fill")
        into = DICTIONARIES[kind]() if given is None else given
        is_open = is_open or (given is not None and not given)
        keys = self._keys(name, into)
        for key in into.keys() - set(keys):
            if not is_open and _must_be_filled(into[key]):
                raise ValueError(f"it asks for {name_of(name, key)}, which checkpoint {self.found.number} does not have")
        items = {key: self._part(name_of(name, key), into.get(key), is_open, self.parameters.get(name)) for key in keys}

        def restore() -> Any:
            values = {key: item() for key, item in items.items()}
            into.clear()
            # A Counter's `update` would add.
            MutableMapping.update(into, values)
            return into

        return restore

    def _keys(self, name: str, given: Mapping[Any, Any]) -> list[Any]:
        lists = [[decode(key) for key in json.loads(keys)] for keys in self.keys[name]]
        if any(set(keys) != set(lists[0]) for keys in lists):
            lists = [keys for keys in lists if set(keys) == given.keys()]
        if not lists:
            raise ValueError(f"the ranks that saved {name} had different keys in it, and none had {list(given)[:8]}")
        return lists[0]

    def _sequence(self, name: str, given: Any, kind: str, length: int, is_open: bool) -> Restore:
        is_open = is_open or (given is not None and not given)
        had = list(given or ())
        if not is_open and _must_be_filled(had[length:]):
            raise ValueError(f"its {name} has {len(had)} items, but checkpoint {self.found.number} has {length}")
        items = [self._part(name_of(name, index), had[index] if index < len(had) else None, is_open) for index in range(length)]
        return lambda: _replaced(given, SEQUENCES[kind](item() for item in items))

    def _per_rank(self, name: str, given: PerRank, ranks: int, is_open: bool) -> Restore:
        is_loaded = ranks == self.job.size
        if not is_loaded and not given.optional:
            raise ValueError(
                f"{name} has a value for each of {ranks} ranks, but the job has {self.job.size}; leave it out, or make it optional"
            )
        value = self._part(name_of(name, self.job.rank), given.value, is_open or given.value is None) if is_loaded else lambda: given.value

        def restore() -> PerRank:
            given.value, given.is_loaded = value(), is_loaded
            return given

        return restore

    def _holder(self, name: str, holder: Any) -> Restore:
        parameters = {}
        if isinstance(holder, torch.optim.Optimizer):
            parameters = dict(enumerate(parameter for group in holder.param_groups for parameter in group["params"]))
            self.parameters |= {name_of(name_of(name, "state"), index): parameter for index, parameter in parameters.items()}
        state = self._part(name, _detached(state_of(holder)), is_open=not isinstance(holder, torch.nn.Module))

        def restore() -> Any:
            loaded = state()
            (holder.set_state if isinstance(holder, torch.Generator) else holder.load_state_dict)(loaded)
            for index, parameter in parameters.items():
                _undo_rounding(holder.state.get(parameter, {}), loaded.get("state", {}).get(index, {}))
            return holder

        return restore


def _detached(state: Any) -> Any:
    """An object's state in dictionaries and lists of its own, so that only `load_state_dict` changes the object's."""
    if isinstance(state, dict):
        copied = copy.copy(state)
        MutableMapping.update(copied, {key: _detached(value) for key, value in state.items()})
        return copied
    return [_detached(item) for item in state] if type(state) is list else state


def _undo_rounding(state: dict[Any, Any], loaded: Mapping[Any, Any]) -> None:
    """An optimizer's `load_state_dict` converts its tensors to their parameter's type."""
    for key, value in loaded.items():
        if isinstance(value, torch.Tensor) and isinstance(state.get(key), torch.Tensor) and state[key].dtype != value.dtype:
            state[key] = value.to(state[key].device)


def _replaced(given: Any, value: Any) -> Any:
    """A list is changed in place, since the program may have another reference to it."""
    if type(given) is list and type(value) is list:
        given[:] = value
        return given
    return value


def _must_be_filled(given: Any) -> bool:
    """Whether the program would go on with something old if this were merely replaced or dropped."""
    if isinstance(given, Mapping | list | tuple):
        return any(map(_must_be_filled, given.values() if isinstance(given, Mapping) else given))
    return isinstance(given, torch.Tensor | np.ndarray | PerRank) or has_state(given)

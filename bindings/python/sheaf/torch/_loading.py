"""Matching a state with a checkpoint. Nothing in the state changes until all of it has matched and the cells have come."""

import copy
import itertools
import json
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, MutableMapping
from dataclasses import dataclass, replace
from typing import Any, TypeAlias

import numpy as np
import torch
from torch.distributed.tensor import DTensor

from .._arrays import Arrays
from .._job import Checkpoint, Job
from ._aliases import Filled
from ._filling import Filling
from ._holders import detached, parameters_of, set_state, tensors_in, untied
from ._state import DICTIONARIES, KEYS, SEQUENCES, VERSION, VERSION_NAME, PerRank, decode, dtype_named, has_state, name_of, state_of

# Puts the plain values of a part of the state in place, and gives that part.
Restore: TypeAlias = Callable[[], Any]


@dataclass(frozen=True)
class Leeway:
    """How a part of the state may differ from the checkpoint, and how it is filled."""

    # It is empty, or an object's, and so gets the tensors that it lacks.
    may_gain: bool = False
    # It is an optimizer's state, which an earlier step may not have had. Anywhere else a tensor would keep its old values.
    may_lose: bool = False
    # An earlier checkpoint may leave it alone, so a try at this one must not touch it.
    waits: bool = False
    # It has been wrapped in a PerRank since it was saved, and so may ask for the keys of all ranks.
    takes_all_keys: bool = False


class Loader:
    """In its methods `given` is what the state has under a name, or None."""

    def __init__(self, job: Job, state: MutableMapping[Any, Any]) -> None:
        self.job, self.state = job, state

    def layout_for(self, found: Checkpoint) -> Arrays:
        """The blocks to load. This is called again if the job has to try another checkpoint."""
        if not isinstance(self.state, MutableMapping):
            raise TypeError(f"its state is a {type(self.state).__name__}, and must be a dictionary")
        if (version := found.attrs.get(VERSION_NAME)) != VERSION:
            raise ValueError(f"checkpoint {found.number} was not saved by {'this version of ' if version else ''}sheaf.torch")
        self.found, self.filling, self.filled = found, Filling(), Filled()
        # Each list of keys that some rank's dictionary had.
        self.keys: dict[str, list[str]] = defaultdict(list)
        for attribute, keys in found.attrs.items():
            if KEYS in attribute:
                self.keys[attribute.rpartition(KEYS)[0]].append(keys)
        # The parameter for each dictionary of an optimizer's state.
        self.parameters: dict[str, torch.Tensor] = {}
        self.modules: set[str] = set()
        self.entries = {key: self._part(name_of("", key), given, Leeway()) for key, given in self.state.items()}
        return self.filling.layout()

    def finish(self) -> None:
        self.filling.finish()
        self.state.update({key: restore() for key, restore in self.entries.items()})

    def _part(self, name: str, given: Any, leeway: Leeway, parameter: torch.Tensor | None = None) -> Restore:
        if name not in self.found.attrs:
            raise ValueError(f"it asks for {name}, which checkpoint {self.found.number} does not have")
        if has_state(given):
            return self._holder(name, given, leeway)
        kind, detail, *_ = json.loads(self.found.attrs[name])
        if kind == "ranks" and (isinstance(given, PerRank) or given is None):
            return self._per_rank(name, given or PerRank(None), detail, leeway)
        if kind == "dict" and isinstance(given, PerRank):
            return self._set_value(name, given, self._part(name, given.value, replace(leeway, takes_all_keys=True)), is_loaded=True)
        if kind in ("tensor", "dtensor", "ndarray") and given is None:
            if not leeway.may_gain:
                raise ValueError(f"checkpoint {self.found.number} has the tensor {name}, but its state has none to fill")
            return self._tensor(name, self._new_tensor(name, kind, dtype_named(detail), parameter), dtype_named(detail), waits=False)
        if kind in ("tensor", "dtensor", "ndarray") and isinstance(given, torch.Tensor | np.ndarray):
            return self._tensor(name, given, dtype_named(detail), leeway.waits)
        if kind == "dict" and (isinstance(given, MutableMapping) or given is None):
            return self._dictionary(name, given, detail, leeway)
        if kind in SEQUENCES and (type(given) in (list, tuple) or given is None):
            return self._sequence(name, given, kind, detail, leeway)
        # An object's tensor may have been a number, or None. But a list of them that was shorter has lost some.
        is_replaceable = leeway.may_lose or (leeway.may_gain and isinstance(given, torch.Tensor | np.ndarray))
        if kind == "value" and (is_replaceable or not _must_be_filled(given) or (leeway.may_gain and _is_as_long(given, detail))):
            value = decode(detail)
            return lambda: self._replaced(name, given, value)
        saved = "a PerRank" if kind == "ranks" else f"a {kind}"
        raise TypeError(f"its {name} is a {type(given).__name__}, but checkpoint {self.found.number} has {saved}")

    def _tensor(self, name: str, given: Any, dtype: torch.dtype, waits: bool) -> Restore:
        own = f"torch.{given.dtype.name}" if isinstance(given, np.ndarray) else given.dtype
        asked, saved = (f"{it}{list(shape)}" for it, shape in [(own, given.shape), (dtype, self._shape(name))])
        if asked != saved:
            raise ValueError(f"it asks for {name} as {asked}, but checkpoint {self.found.number} has {saved}")
        self.filling.add(name, given, waits)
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

    def _dictionary(self, name: str, given: MutableMapping[Any, Any] | None, kind: str, leeway: Leeway) -> Restore:
        if given is None and kind not in DICTIONARIES:
            raise TypeError(f"checkpoint {self.found.number} has {name} as a {kind}, so its state needs one to fill")
        into = DICTIONARIES[kind]() if given is None else given
        is_empty = given is not None and not given
        # An object may wrap an optimizer. If it keeps what it should have lost, `set_state` sees that.
        is_optimizers = leeway.may_gain and name.endswith("/state")
        leeway = replace(leeway, may_gain=leeway.may_gain or is_empty, may_lose=leeway.may_lose or is_optimizers)
        keys = self._keys(name, into, leeway)
        for key in into.keys() - set(keys):
            if not leeway.may_lose and _must_be_filled(into[key]):
                raise ValueError(f"it asks for {name_of(name, key)}, which checkpoint {self.found.number} does not have")
        items = {key: self._part(name_of(name, key), into.get(key), leeway, self.parameters.get(name)) for key in keys}

        def restore() -> Any:
            values = {key: item() for key, item in items.items()}
            if not isinstance(into, dict):
                self.filled.claim(name, into, values)
            filled = copy.copy(into) if self.filled.rival(name, into, values) else into
            filled.clear()
            # A Counter's `update` would add.
            MutableMapping.update(filled, values)
            return filled

        return restore

    def _keys(self, name: str, given: Mapping[Any, Any], leeway: Leeway) -> list[Any]:
        """The keys to load. If ranks saved different ones, the checkpoint does not say which were this rank's."""
        lists = self._lists_of_keys(name)
        own, saved = set(given), [set(keys) for keys in lists]
        if all(keys == saved[0] for keys in saved):
            return list(given) if list(given) in lists else lists[0]
        # Any two stages of a pipeline each have a tensor that the other lacks. Plain values come and go.
        tensors = {key for key, item in given.items() if _must_be_filled(item)}
        others = [keys for keys in saved if keys != own]
        is_a_stage = own in saved and all(tensors - keys and self._has_tensors(name, keys - own) for keys in others)
        # A module's keys do not change during a run.
        is_a_stage = is_a_stage or (name in self.modules and own in saved)
        if is_a_stage or (leeway.takes_all_keys and own == set().union(*saved)):
            return list(given)
        raise ValueError(
            f"the ranks that saved {name} had different keys in it, and its {list(given)[:8]} do not show which were this rank's. "
            "Wrap such a part in PerRank. To load this checkpoint, give it the keys of all ranks too"
        )

    def _lists_of_keys(self, name: str) -> list[list[Any]]:
        return [[decode(key) for key in json.loads(keys)] for keys in self.keys[name]]

    def _has_tensors(self, name: str, keys: Iterable[Any]) -> bool:
        """Whether the checkpoint has any among these items of `name`."""
        for part in (name_of(name, key) for key in keys):
            kind, detail, *_ = json.loads(self.found.attrs[part])
            if kind in ("tensor", "dtensor", "ndarray", "ranks"):
                return True
            inner = range(detail) if kind in SEQUENCES else itertools.chain(*self._lists_of_keys(part))
            if self._has_tensors(part, inner):
                return True
        return False

    def _sequence(self, name: str, given: Any, kind: str, length: int, leeway: Leeway) -> Restore:
        leeway = replace(leeway, may_gain=leeway.may_gain or (given is not None and not given))
        had = list(given or ())
        if not leeway.may_lose and _must_be_filled(had[length:]):
            raise ValueError(f"its {name} has {len(had)} items, but checkpoint {self.found.number} has {length}")
        items = [self._part(name_of(name, index), had[index] if index < len(had) else None, leeway) for index in range(length)]
        return lambda: self._replaced(name, given, SEQUENCES[kind](item() for item in items))

    def _replaced(self, name: str, given: Any, value: Any) -> Any:
        """A list is changed in place, since the program may have another reference to it."""
        if type(given) is list and type(value) is list and not self.filled.rival(name, given, value):
            given[:] = value
            return given
        return value

    def _per_rank(self, name: str, given: PerRank, ranks: int, leeway: Leeway) -> Restore:
        is_loaded = ranks == self.job.size
        if not is_loaded and not given.optional:
            raise ValueError(
                f"{name} has a value for each of {ranks} ranks, but the job has {self.job.size}; leave it out, or make it optional"
            )
        leeway = replace(leeway, may_gain=leeway.may_gain or given.value is None, waits=leeway.waits or given.optional)
        value = self._part(name_of(name, self.job.rank), given.value, leeway) if is_loaded else lambda: given.value
        return self._set_value(name, given, value, is_loaded)

    def _set_value(self, name: str, given: PerRank, value: Restore, is_loaded: bool) -> Restore:
        def restore() -> PerRank:
            restored = value()
            self.filled.claim(name, given, restored)
            given.value, given.is_loaded = restored, is_loaded
            return given

        return restore

    def _holder(self, name: str, holder: Any, leeway: Leeway) -> Restore:
        if isinstance(holder, torch.optim.Optimizer):
            states = name_of(name, "state")
            self.parameters |= {name_of(states, index): parameter for index, parameter in parameters_of(holder).items()}
        leeway = replace(leeway, may_gain=not isinstance(holder, torch.nn.Module), may_lose=False)
        given = detached(state_of(holder))
        if isinstance(holder, torch.nn.Module):
            self.modules.add(name)
        else:
            given = untied(given, set())
        had = [part for part in tensors_in(name, given) if "/state/" in part[len(name) :]] if leeway.may_gain else []
        state = self._part(name, given, leeway)

        def restore() -> Any:
            loaded = state()
            self.filled.claim(name, holder, loaded)
            set_state(name, holder, loaded, had)
            return holder

        return restore


def _is_as_long(given: Any, encoded: Any) -> bool:
    saved = decode(encoded)
    return type(given) in (list, tuple) and type(saved) in (list, tuple) and len(given) <= len(saved)


def _must_be_filled(given: Any) -> bool:
    """Whether the program would go on with something old if this were merely replaced or dropped."""
    if isinstance(given, Mapping | list | tuple):
        return any(map(_must_be_filled, given.values() if isinstance(given, Mapping) else given))
    return isinstance(given, torch.Tensor | np.ndarray | PerRank) or has_state(given)

"""Giving an object its state. It may keep that state in another form, so what it then gives back is compared."""

import copy
from collections.abc import Collection, Iterator, Mapping, MutableMapping
from typing import Any

import torch
from torch.distributed.tensor import DTensor
from torch.optim import Optimizer

from ._state import name_of, state_of
from ._tensors import same_bits


def detached(state: Any) -> Any:
    """An object's state in dictionaries and lists of its own, so that only `load_state_dict` changes the object's."""
    if isinstance(state, dict):
        copied = copy.copy(state)
        MutableMapping.update(copied, {key: detached(value) for key, value in state.items()})
        return copied
    return [detached(item) for item in state] if type(state) is list else state


def parameters_of(holder: Any) -> dict[int, torch.Tensor]:
    """An optimizer's parameters, by the keys of their states."""
    groups = holder.param_groups if isinstance(holder, Optimizer) else []
    return dict(enumerate(parameter for group in groups for parameter in group["params"]))


def untied(state: Any, seen: set[int]) -> Any:
    """The same state, with a copy wherever a tensor of real numbers comes again. `set_state` sees whether the object takes both."""
    if isinstance(state, torch.Tensor) and state.is_floating_point():
        is_known = id(state) in seen
        seen.add(id(state))
        return state.detach().clone() if is_known else state
    if isinstance(state, dict):
        MutableMapping.update(state, {key: untied(item, seen) for key, item in state.items()})
    return [untied(item, seen) for item in state] if type(state) is list else state


def tensors_in(name: str, state: Any) -> dict[str, torch.Tensor]:
    return {part: leaf for part, leaf in _leaves_in(name, state) if isinstance(leaf, torch.Tensor)}


def set_state(name: str, holder: Any, loaded: Any, had: Collection[str]) -> None:
    """Raises unless `holder` then has the tensors of `loaded`, and no other of those that it `had`.

    Its methods may be collective. So how often they are called depends on its kind, and never on what this rank holds.
    """
    if isinstance(holder, torch.Generator):
        holder.set_state(loaded)
        return
    holder.load_state_dict(detached(loaded))
    if isinstance(holder, torch.nn.Module):
        return
    if isinstance(holder, Optimizer) and _gives_what_it_holds(holder):
        _undo_casts(holder, loaded)
        return
    if isinstance(holder, Optimizer) and _first_loss(name, state_of(holder), loaded, ()):
        _undo_casts(holder, loaded)
    if loss := _first_loss(name, state_of(holder), loaded, () if isinstance(holder, Optimizer) else had):
        raise ValueError(f"its {name} {loss}. If it wraps a model or an optimizer, put that itself in the state")


def _gives_what_it_holds(optimizer: Optimizer) -> bool:
    has_hooks = bool(getattr(optimizer, "_optimizer_state_dict_post_hooks", None))
    return getattr(optimizer.state_dict, "__func__", None) is Optimizer.state_dict and not has_hooks


def _undo_casts(optimizer: Optimizer, loaded: Mapping[Any, Any]) -> None:
    """PyTorch's `load_state_dict` converts tensors to their parameter's type, at any depth, and garbles texts."""
    states = loaded.get("state", {})
    for index, parameter in parameters_of(optimizer).items():
        if index in states and parameter in optimizer.state:
            # What the optimizer has added by itself stays.
            optimizer.state[parameter].update(_uncast(optimizer.state[parameter], states[index], parameter.dtype))


def _uncast(cast: Any, loaded: Any, through: torch.dtype) -> Any:
    """`loaded`, with each tensor on the device where it is in `cast`, which may have passed `through` another type."""
    if isinstance(loaded, torch.Tensor) and isinstance(cast, torch.Tensor):
        if cast.dtype != loaded.dtype:
            return loaded.to(cast.device)
        # The optimizer may have converted it back. Any other change is its own, as by a hook that matches parameters by name.
        may_be_rounded = loaded.dtype != through and through.is_floating_point and type(cast) is type(loaded)
        is_rounded = may_be_rounded and same_bits("state", cast, loaded.to(through).to(loaded.dtype))
        return loaded.to(cast.device) if is_rounded else cast
    if isinstance(loaded, dict) and isinstance(cast, Mapping):
        moved = copy.copy(loaded)
        MutableMapping.update(moved, {key: _uncast(cast.get(key), item, through) for key, item in loaded.items()})
        return moved
    if type(loaded) in (list, tuple) and type(cast) is type(loaded) and len(cast) == len(loaded):
        return type(loaded)(_uncast(one, other, through) for one, other in zip(cast, loaded, strict=True))
    return loaded


def _first_loss(name: str, state: Any, loaded: Any, had: Collection[str]) -> str | None:
    """How an object's `state` fails what it has been given."""
    for part, leaf in _leaves_in(name, state):
        # This is what PyTorch's optimizers make of a text. An object may change other texts on purpose.
        if isinstance(leaf, str) and leaf.startswith("<generator object "):
            return f"has garbled the text {part}"
    given, held = tensors_in(name, loaded), tensors_in(name, state)
    for part in had:
        if part in held and part not in given:
            return f"has kept {part}, which is no tensor in the checkpoint"
    for part, tensor in given.items():
        if (own := held.get(part)) is None:
            return f"has not taken the checkpoint's {part}"
        if (own.dtype, own.shape) != (tensor.dtype, tensor.shape):
            return f"has made {own.dtype}{list(own.shape)} of {part}, which was saved as {tensor.dtype}{list(tensor.shape)}"
        # Only real numbers are rounded. Others may move on at once, as a data loader's generator does.
        is_comparable = tensor.is_floating_point() and isinstance(own, DTensor) == isinstance(tensor, DTensor)
        if is_comparable and not same_bits(part, own, tensor):
            return f"has changed the values of {part}"
    return None


def _leaves_in(name: str, state: Any) -> Iterator[tuple[str, torch.Tensor | str]]:
    if isinstance(state, torch.Tensor | str):
        yield name, state
    elif isinstance(state, Mapping | list | tuple):
        for key, item in state.items() if isinstance(state, Mapping) else enumerate(state):
            if isinstance(item, torch.Tensor | str | Mapping | list | tuple):
                yield from _leaves_in(name_of(name, key), item)

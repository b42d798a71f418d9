"""Giving an object its state. It may keep that state in another form, so what it then gives back is compared."""

import copy
from collections.abc import Iterator, Mapping, MutableMapping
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


def set_state(name: str, holder: Any, loaded: Any) -> None:
    """Raises unless `holder` then has the tensors of `loaded`."""
    if isinstance(holder, torch.Generator):
        holder.set_state(loaded)
        return
    holder.load_state_dict(detached(loaded))
    if isinstance(holder, torch.nn.Module):
        return
    if isinstance(holder, Optimizer) and _gives_what_it_holds(holder):
        _undo_casts(holder, loaded)
        return
    loss = _first_loss(name, holder, loaded)
    if loss and isinstance(holder, Optimizer):
        _undo_casts(holder, loaded)
        loss = _first_loss(name, holder, loaded)
    if loss:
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
            optimizer.state[parameter].update(_on_devices_of(optimizer.state[parameter], states[index]))


def _on_devices_of(cast: Any, loaded: Any) -> Any:
    """`loaded`, with each tensor on the device where it is in `cast`."""
    if isinstance(loaded, torch.Tensor) and isinstance(cast, torch.Tensor):
        if cast.dtype == loaded.dtype:
            return cast
        return loaded.to(cast.device)
    if isinstance(loaded, dict) and isinstance(cast, Mapping):
        moved = copy.copy(loaded)
        MutableMapping.update(moved, {key: _on_devices_of(cast.get(key), item) for key, item in loaded.items()})
        return moved
    if type(loaded) in (list, tuple) and type(cast) is type(loaded) and len(cast) == len(loaded):
        return type(loaded)(map(_on_devices_of, cast, loaded))
    return loaded


def _first_loss(name: str, holder: Any, loaded: Any) -> str | None:
    """What `holder` lacks of the tensors that it has been given."""
    given = dict(_tensors_in(name, loaded))
    held = dict(_tensors_in(name, state_of(holder))) if given else {}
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


def _tensors_in(name: str, state: Any) -> Iterator[tuple[str, torch.Tensor]]:
    if isinstance(state, torch.Tensor):
        yield name, state
    elif isinstance(state, Mapping | list | tuple):
        for key, item in state.items() if isinstance(state, Mapping) else enumerate(state):
            if isinstance(item, torch.Tensor | Mapping | list | tuple):
                yield from _tensors_in(name_of(name, key), item)

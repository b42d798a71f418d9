"""A state, as the arrays and attributes of a checkpoint."""

import hashlib
import json
from collections.abc import Mapping
from typing import Any

import numpy as np
import torch
from torch.distributed.tensor import DTensor

from .._arrays import Arrays
from .._job import Job
from .._metadata import Attrs
from ._shards import Place, boxes_of, cuts_of, replicas_of
from ._state import KEYS, VERSION, VERSION_NAME, NotPlain, PerRank, digest, dtype_name, encode, has_state, name_of, state_of
from ._tensors import as_numpy, blocks, checksum, local_of


def flatten(job: Job, state: Mapping[Any, Any]) -> tuple[Arrays, Attrs]:
    if not isinstance(state, Mapping):
        raise TypeError(f"its state is a {type(state).__name__}, and must be a dictionary")
    flat = _Flat(job)
    for key, value in state.items():
        flat.add(name_of("", key), value)
    sums = {f"#checksum of the replicas of shard {shard}": f"{total:x}" for shard, total in flat.replicated.items()}
    return flat.arrays, flat.attrs | sums


class _Flat:
    """Ranks that give one attribute must give it alike, or Sheaf refuses the save. All checks between ranks rest on that."""

    def __init__(self, job: Job) -> None:
        self.job = job
        self.arrays: dict[str, Any] = {}
        self.attrs: dict[str, Any] = {VERSION_NAME: VERSION}
        # For each shard that other ranks hold too, a hash of its tensors, in whichever order they come.
        self.replicated: dict[str, int] = {}
        self.places: dict[int, tuple[object, Place]] = {}

    def add(self, name: str, value: Any) -> None:
        if name in self.attrs:
            raise ValueError(f"its state has {name} twice")
        self.attrs[name] = json.dumps(self._described(name, state_of(value) if has_state(value) else value))

    def _described(self, name: str, value: Any) -> list[Any]:
        if isinstance(value, DTensor):
            return self._distributed(name, value)
        if isinstance(value, torch.Tensor):
            self.arrays[name] = as_numpy(local_of(name, value))
            return ["tensor", dtype_name(value.dtype)]
        if type(value) is np.ndarray and value.dtype.kind in "biufc":
            self.arrays[name] = np.asarray(value, order="C")
            return ["ndarray", value.dtype.name]
        if isinstance(value, PerRank):
            self.add(name_of(name, self.job.rank), value.value)
            return ["ranks", self.job.size]
        if isinstance(value, Mapping):
            for key, item in value.items():
                self.add(name_of(name, key), item)
            # Ranks may have different keys, as the stages of a pipeline do.
            keys = json.dumps([encode(key) for key in value])
            self.attrs[name + KEYS + digest(keys)] = keys
            return ["dict", type(value).__name__]
        try:
            return ["value", encode(value)]
        except NotPlain as kind:
            if type(value) not in (list, tuple):
                raise TypeError(f"its {name} is or holds a {kind}, which is no tensor or plain value, and nothing is pickled") from None
        for index, item in enumerate(value):
            self.add(name_of(name, index), item)
        return [type(value).__name__, len(value)]

    def _distributed(self, name: str, tensor: DTensor) -> list[Any]:
        local, mesh, cuts = local_of(name, tensor), tensor.device_mesh, cuts_of(name, tensor)
        boxes, is_in_mesh = boxes_of(name, tensor, local.shape), mesh.get_coordinate() is not None
        if not cuts:
            if is_in_mesh:
                self.arrays[name] = as_numpy(local)
        # In a smaller job the missing shards would not be missed, but inherited.
        elif self.job.size != (world := torch.distributed.get_world_size()):
            raise ValueError(f"its tensor {name} is sharded in a group of {world} ranks, but the job has {self.job.size}")
        else:
            is_saver = is_in_mesh and self._is_saver(name, tensor, local)
            self.arrays[name] = blocks(local, tensor.shape, boxes if is_saver else ())
        return ["dtensor", dtype_name(tensor.dtype), f"{list(mesh.shape)} {' '.join(map(str, tensor.placements))}"]

    def _is_saver(self, name: str, tensor: DTensor, local: torch.Tensor) -> bool:
        """Whether this rank saves its shard. If others have that too, this notes what they must agree on."""
        mesh = tensor.device_mesh
        if id(mesh) not in self.places:
            # The mesh is kept, so that no other gets its id.
            self.places[id(mesh)] = mesh, Place.of(mesh)
        shard, is_saver = replicas_of(name, tensor, self.places[id(mesh)][1])
        if shard is not None:
            hashed = hashlib.sha256(name.encode() + b"\0" + checksum(local)).digest()[:16]
            self.replicated[shard] = self.replicated.get(shard, 0) ^ int.from_bytes(hashed)
        return is_saver

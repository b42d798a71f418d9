"""Which cells of a DTensor a rank holds, and which other ranks hold the same."""

import itertools
import math
import zlib
from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import TypeAlias

import torch
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.tensor import DTensor, Partial, Replicate, Shard
from torch.distributed.tensor.placement_types import _StridedShard

from ._state import digest

# The global indices along one axis of a shard, in the order of its memory.
Runs: TypeAlias = list[range]
# The global index of a box's first cell, and the box's place in the shard.
Box: TypeAlias = tuple[tuple[int, ...], tuple[slice, ...]]
# The dimension of a mesh along which ranks hold different layers.
_PIPELINE = "pp"


@dataclass(frozen=True)
class Cut:
    """A dimension of the mesh that cuts an `axis` into `parts`. It cuts each of `stripes` stretches separately."""

    mesh_dimension: int
    axis: int
    parts: int
    stripes: int


def cuts_of(name: str, tensor: DTensor) -> tuple[Cut, ...]:
    cuts = []
    for dimension, (placement, parts) in enumerate(zip(tensor.placements, tensor.device_mesh.shape, strict=True)):
        kind = type(placement)
        if kind is Replicate or (kind is Partial and parts == 1):
            continue
        if kind not in (Shard, _StridedShard):
            raise ValueError(f"its tensor {name} has the placement {placement!r}; redistribute it to Shard or Replicate first")
        stripes = int(placement.split_factor) if kind is _StridedShard else 1
        cuts.append(Cut(dimension, placement.dim % tensor.ndim, parts, stripes))
    orders = [list(entry.mesh_dims) for entry in getattr(tensor._spec, "shard_order", None) or ()]
    if any(order != sorted(order) for order in orders) and all(cut.stripes == 1 for cut in cuts):
        raise ValueError(f"its tensor {name} is cut in an order that its placements do not show")
    return tuple(cuts)


def boxes_of(name: str, tensor: DTensor, held: Sequence[int]) -> Sequence[Box]:
    """The boxes that make up this rank's shard, whose shape is `held`."""
    coordinate = tensor.device_mesh.get_coordinate()
    if coordinate is None:
        return ()
    fitting = _fitting_boxes(tuple(tensor.shape), cuts_of(name, tensor), tuple(coordinate), tuple(held))
    if len(fitting) == 1:
        return fitting[0]
    shard = f"its shard of {name} has the shape {list(held)}, and the placements {tensor.placements} of {list(tensor.shape)}"
    raise ValueError(f"{shard} " + ("do not say which cells those are; pad it to an even size" if fitting else "give it another"))


@lru_cache(maxsize=1024)
def _fitting_boxes(shape: tuple[int, ...], cuts: tuple[Cut, ...], at: tuple[int, ...], held: tuple[int, ...]) -> list[list[Box]]:
    """Each distinct reading of the cuts that gives a shard of the shape `held`."""
    fitting: list[list[Box]] = []
    for reading in filter(None, [cuts, _as_fsdp_cuts(cuts)]) if cuts else [()]:
        axes = [[range(length)] for length in shape]
        for cut in reading:
            stripes = (_chunk(axes[cut.axis], stripe, cut.stripes) for stripe in range(cut.stripes))
            axes[cut.axis] = [run for stripe in stripes for run in _chunk(stripe, at[cut.mesh_dimension], cut.parts)]
        lengths = tuple(sum(map(len, runs)) for runs in axes)
        # PyTorch gives empty shards various shapes.
        if (lengths == held or math.prod(lengths) == math.prod(held) == 0) and _boxes(axes) not in fitting:
            fitting.append(_boxes(axes))
    return fitting


def _as_fsdp_cuts(cuts: tuple[Cut, ...]) -> tuple[Cut, ...] | None:
    """The plain cuts, in another order, for which strided ones may stand.

    FSDP cuts what tensor parallelism has cut already, and calls that a strided shard. `distribute_tensor`
    follows the same placements from left to right. With uneven shards, the two may give different cells.
    """
    order: list[Cut] = []
    for cut in reversed(cuts):
        stripes = [math.prod(it.parts for it in order[:end] if it.axis == cut.axis) for end in range(len(order) + 1)]
        if cut.stripes not in stripes:
            return None
        order.insert(stripes.index(cut.stripes), Cut(cut.mesh_dimension, cut.axis, cut.parts, 1))
    return tuple(order)


def _chunk(runs: Runs, index: int, parts: int) -> Runs:
    """One of the parts of `torch.chunk`, or nothing if that makes fewer."""
    length = -(-sum(map(len, runs)) // parts)
    first, chunk = index * length, []
    for run in runs:
        chunk.append(run[max(first, 0) : max(first + length, 0)])
        first -= len(run)
    return [run for run in chunk if run]


def _boxes(axes: list[Runs]) -> list[Box]:
    def placed(runs: Runs) -> list[tuple[int, slice]]:
        ends = itertools.accumulate(map(len, runs))
        return [(run.start, slice(end - len(run), end)) for run, end in zip(runs, ends, strict=True) if run]

    return [(tuple(start for start, _ in box), tuple(place for _, place in box)) for box in itertools.product(*map(placed, axes))]


@dataclass(frozen=True)
class Place:
    """Where a mesh lies among the ranks of its stage of the pipeline.

    A mesh such as `mesh["dp"]` has siblings on the stage's other ranks, which are taken to hold the same
    tensors. No placement says so, and the caller must check it.
    """

    has_siblings: bool
    is_first: bool
    # The same for all siblings.
    family: str

    @classmethod
    def of(cls, mesh: DeviceMesh) -> "Place":
        root = mesh._get_root_mesh()
        stage, ranks = _stage_in(root), mesh.mesh
        if not set(ranks.flatten().tolist()) <= set(stage.flatten().tolist()):
            stage = root.mesh
        first = int(stage.min())
        family = digest(f"{first} {(ranks - ranks.min()).tolist()}")[:8]
        return cls(ranks.numel() < stage.numel(), int(ranks.min()) == first, family)


def _stage_in(root: DeviceMesh) -> torch.Tensor:
    """The ranks of this rank's stage of the pipeline, which are all if there is none."""
    if _PIPELINE in (root.mesh_dim_names or ()):
        dimension = root.mesh_dim_names.index(_PIPELINE)
        return root.mesh.select(dimension, root.get_coordinate()[dimension])
    # A mesh that was unflattened from the root leaves only its groups there, each with the name of its dimension.
    groups = [group for group in getattr(root, "_pg_registry", {}).values() if group.group_desc == f"mesh_{_PIPELINE}"]
    pipelines = {tuple(torch.distributed.get_process_group_ranks(group)) for group in groups}
    ranks = root.mesh.flatten()
    if len(pipelines) != 1:
        return ranks
    listed = ranks.tolist()
    places = sorted(map(listed.index, pipelines.pop()))
    stride = places[1] - places[0] if len(places) > 1 else 1
    stages = torch.arange(len(listed), device=ranks.device) // stride % len(places)
    return ranks[stages == stages[listed.index(torch.distributed.get_rank())]]


def replicas_of(name: str, tensor: DTensor, place: Place) -> tuple[str | None, bool]:
    """A name for the ranks that hold this very shard, if there are several, and whether this one saves it."""
    mesh = tensor.device_mesh
    coordinate, cut = mesh.get_coordinate(), {cut.mesh_dimension for cut in cuts_of(name, tensor)}
    replica, count = 0, 1
    for dimension, size in enumerate(mesh.shape):
        if dimension not in cut:
            replica, count = replica * size + coordinate[dimension], count * size
    if count == 1 and not place.has_siblings:
        return None, True
    shard = ", ".join(str(index) if dimension in cut else ":" for dimension, index in enumerate(coordinate))
    # The replicas share the tensors among them.
    return f"[{shard}] of mesh {place.family}", place.is_first and replica == zlib.crc32(name.encode()) % count

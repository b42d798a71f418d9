"""The tensors that one load fills."""

from collections import defaultdict
from dataclasses import dataclass
from typing import Any

import torch
from torch.distributed.tensor import DTensor

from .._arrays import Arrays
from ._shards import Box, boxes_of
from ._tensors import bits, blocks, local_of


@dataclass
class _Target:
    name: str
    shape: list[int]
    boxes: list[Box]
    local: torch.Tensor
    # What Sheaf fills in its stead, if it cannot be filled directly.
    copy: torch.Tensor | None = None
    may_share_memory: bool = False


class Filling:
    def __init__(self) -> None:
        self.targets: list[_Target] = []

    def add(self, name: str, tensor: torch.Tensor) -> None:
        local = local_of(name, tensor)
        whole = [((0,) * local.ndim, (slice(None),) * local.ndim)]
        boxes = boxes_of(name, tensor, local.shape) if isinstance(tensor, DTensor) else whole
        if boxes and local.numel():
            self.targets.append(_Target(name, list(tensor.shape), list(boxes), local))

    def layout(self) -> Arrays:
        self._find_shared_memory()
        layout: dict[str, Any] = {}
        for target in self.targets:
            local = target.local
            if target.may_share_memory or not local.is_cpu or local.is_conj() or local.is_neg():
                local = target.copy = torch.empty(local.shape, dtype=local.dtype, device="cpu")
            layout[target.name] = blocks(local, target.shape, target.boxes)
        return layout

    def finish(self) -> None:
        """Follows the load. Tensors that share memory, as tied weights do, must have been saved with the same values there."""
        copied = [(target, target.copy) for target in self.targets if target.copy is not None]
        # In this mode any tensor may be written.
        with torch.inference_mode():
            for target, copy in copied:
                # An expanded tensor has one cell for a whole axis.
                once = tuple(slice(None if stride else 1) for stride in target.local.stride())
                target.local[once].copy_(copy[once])
        for target, copy in copied:
            if target.may_share_memory and not torch.equal(bits(target.local).cpu(), bits(copy)):
                raise ValueError(f"its tensor {target.name} shares memory between cells that differ in the checkpoint")

    def _find_shared_memory(self) -> None:
        spans = defaultdict(list)
        for target in self.targets:
            local = target.local
            # Such a view may overlap itself.
            target.may_share_memory = not local.is_contiguous()
            cells = 1 + sum((length - 1) * stride for length, stride in zip(local.shape, local.stride(), strict=True))
            spans[local.device].append((local.data_ptr(), local.data_ptr() + cells * local.element_size(), target))
        for on_device in spans.values():
            reach, furthest = 0, on_device[0][2]
            for start, end, target in sorted(on_device, key=lambda span: span[0]):
                if start < reach:
                    target.may_share_memory = furthest.may_share_memory = True
                if end > reach:
                    reach, furthest = end, target

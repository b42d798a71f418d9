"""The tensors that one load fills."""

from collections import defaultdict
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch.distributed.tensor import DTensor

from .._arrays import Arrays
from ._shards import Box, boxes_of
from ._state import dtype_named
from ._tensors import as_numpy, bits, blocks, local_of


@dataclass
class _Target:
    name: str
    shape: list[int]
    boxes: list[Box]
    # A numpy array stays one only if PyTorch cannot have it as it is.
    local: torch.Tensor | NDArray[Any]
    # Whether it must stay as it is until the whole load has succeeded.
    waits: bool
    # What Sheaf fills in its stead, if it cannot be filled directly.
    copy: torch.Tensor | None = None
    may_share_memory: bool = False

    def span(self) -> tuple[str, int, int]:
        """Its device, and the addresses between which its cells lie."""
        local = self.local
        if isinstance(local, np.ndarray):
            device, first, width, strides = "cpu", local.ctypes.data, local.itemsize, list(local.strides)
        else:
            device, first, width = str(local.device), local.data_ptr(), local.element_size()
            strides = [stride * width for stride in local.stride()]
        reaches = [(length - 1) * stride for length, stride in zip(local.shape, strides, strict=True)]
        return device, first + sum(min(it, 0) for it in reaches), first + sum(max(it, 0) for it in reaches) + width

    def take(self, copy: torch.Tensor) -> None:
        if isinstance(self.local, torch.Tensor):
            # An expanded tensor has one cell for a whole axis.
            once = tuple(slice(None if stride else 1) for stride in self.local.stride())
            self.local[once].copy_(copy[once])
        elif self.local.flags.writeable:
            self.local[...] = as_numpy(copy)

    def holds(self, copy: torch.Tensor) -> bool:
        if isinstance(self.local, torch.Tensor):
            return bool(torch.equal(bits(self.local).cpu(), bits(copy)))
        cells = as_numpy(copy)
        return self.local.astype(cells.dtype).tobytes() == cells.tobytes()


class Filling:
    def __init__(self) -> None:
        self.targets: list[_Target] = []

    def add(self, name: str, tensor: torch.Tensor | NDArray[Any], waits: bool) -> None:
        local = _as_tensor(tensor) if isinstance(tensor, np.ndarray) else local_of(name, tensor)
        whole = [((0,) * local.ndim, (slice(None),) * local.ndim)]
        boxes = boxes_of(name, tensor, local.shape) if isinstance(tensor, DTensor) else whole
        if boxes and all(local.shape):
            self.targets.append(_Target(name, list(tensor.shape), list(boxes), local, waits))

    def layout(self) -> Arrays:
        self._find_shared_memory()
        layout: dict[str, Any] = {}
        for target in self.targets:
            local = target.local
            if isinstance(local, np.ndarray):
                local = target.copy = torch.empty(local.shape, dtype=dtype_named(local.dtype.name), device="cpu")
            elif target.waits or target.may_share_memory or not local.is_cpu or local.is_conj() or local.is_neg():
                local = target.copy = torch.empty(local.shape, dtype=local.dtype, device="cpu")
            layout[target.name] = blocks(local, target.shape, target.boxes)
        return layout

    def finish(self) -> None:
        """Follows the load. Tensors that share memory, as tied weights do, must have been saved with the same values there."""
        copied = [(target, target.copy) for target in self.targets if target.copy is not None]
        # In this mode any tensor may be written.
        with torch.inference_mode():
            for target, copy in copied:
                target.take(copy)
        for target, copy in copied:
            if not target.may_share_memory or target.holds(copy):
                continue
            if isinstance(target.local, np.ndarray) and not target.local.flags.writeable:
                raise ValueError(f"its array {target.name} is read-only, and has other values than the checkpoint")
            raise ValueError(f"its tensor {target.name} shares memory between cells that differ in the checkpoint")

    def _find_shared_memory(self) -> None:
        spans = defaultdict(list)
        for target in self.targets:
            # Such a view may overlap itself.
            target.may_share_memory = isinstance(target.local, np.ndarray) or not target.local.is_contiguous()
            device, start, end = target.span()
            spans[device].append((start, end, target))
        for on_device in spans.values():
            reach, furthest = 0, on_device[0][2]
            for start, end, target in sorted(on_device, key=lambda span: span[0]):
                if start < reach:
                    target.may_share_memory = furthest.may_share_memory = True
                if end > reach:
                    reach, furthest = end, target


def _as_tensor(array: NDArray[Any]) -> torch.Tensor | NDArray[Any]:
    """PyTorch would forget that an array is read-only, and knows neither negative strides nor another byte order."""
    is_plain = array.flags.c_contiguous and array.flags.writeable and array.dtype.isnative
    return torch.from_numpy(array.reshape(-1)).view(array.shape) if is_plain and array.size > 1 else array

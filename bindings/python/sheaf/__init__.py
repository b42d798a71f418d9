"""Collective, crash-safe checkpoints of numpy arrays.

`Job` is for the ranks of a parallel program. `save`, `load` and `open` are for a single process.
"""

from collections.abc import Iterable
from typing import Any

from numpy.typing import NDArray

from ._arrays import Arrays, Block, Stored, Whole
from ._errors import (
    Conflict,
    Corrupt,
    Denied,
    Error,
    Expired,
    Invalid,
    NoMemory,
    NoSpace,
    NotCommitted,
    PeerLost,
    Unavailable,
)
from ._file import File
from ._job import Checkpoint, Cluster, Job, Name, Saving
from ._map import Map
from ._metadata import Attrs
from ._native import version as _version

__version__: str = _version()

__all__ = [
    "Arrays",
    "Attrs",
    "Block",
    "Checkpoint",
    "Conflict",
    "Corrupt",
    "Denied",
    "Error",
    "Expired",
    "File",
    "Invalid",
    "Job",
    "Map",
    "NoMemory",
    "NoSpace",
    "NotCommitted",
    "PeerLost",
    "Saving",
    "Stored",
    "Unavailable",
    "Whole",
    "load",
    "open",
    "save",
]


def save(
    file: Name, checkpoint: int, arrays: Arrays, cluster: Cluster = None, attrs: Attrs | None = None
) -> None:
    """Saves arrays from this process alone."""
    with Job.alone(cluster) as job:
        job.save(file, checkpoint, arrays, attrs)


def load(
    file: Name,
    checkpoint: int | None = None,
    names: Iterable[str] | None = None,
    cluster: Cluster = None,
) -> dict[str, NDArray[Any]]:
    """The arrays of a checkpoint, or of the newest: all that it has, or `names`."""
    with Job.alone(cluster) as job:
        return job.load(file, checkpoint, names)


def open(file: Name, checkpoint: int | None = None, cluster: Cluster = None) -> File:
    """A checkpoint, or the one that is newest now, as a read-only file that h5py can open."""
    return File(file, checkpoint, cluster)

"""Checkpoints of PyTorch's state, which load on any number of ranks. docs/pytorch.md is the guide.

All calls are collective. They use only Sheaf's job and never PyTorch's process group, so a rank that
cannot do its part fails the call on all ranks, and leaves none waiting.
"""

from collections.abc import Mapping, MutableMapping
from typing import Any, NoReturn

from .._arrays import Arrays
from .._job import Job, Name, Saving
from .._metadata import Attrs
from ._loading import Loader
from ._saving import flatten
from ._state import PerRank

__all__ = ["PerRank", "begin_save", "load_into", "resume", "save"]


def save(job: Job, file: Name, step: int, state: Mapping[Any, Any]) -> None:
    """Returns once the state is durable, as the checkpoint `step`."""
    job.save(file, step, *_flattened(job, state))


def begin_save(job: Job, file: Name, step: int, state: Mapping[Any, Any], snapshot: bool = True) -> Saving:
    """Begins to save, as `Job.begin_save` does. With a snapshot, training may go on at once."""
    arrays, attrs = _flattened(job, state)
    return job.begin_save(file, step, arrays, snapshot, attrs)


def load_into(job: Job, file: Name, state: MutableMapping[Any, Any], step: int | None = None) -> int:
    """Loads the entries of `state` from the checkpoint `step`, or from the newest, and gives its step.

    Tensors are filled in place, and plain values are replaced in their dictionaries and lists.
    """
    loader = Loader(job, state)
    loaded = job._load_with(file, loader.layout_for, step)
    _finish(job, file, loader)
    return loaded


def resume(job: Job, file: Name, state: MutableMapping[Any, Any]) -> int:
    """As `load_into`, from the newest checkpoint that is whole. It gives 0 if the file has none."""
    loader = Loader(job, state)
    loaded = job._resume_with(file, loader.layout_for)
    if loaded:
        _finish(job, file, loader)
    return loaded


class _Refusal(Mapping[str, Any]):
    """Arrays that raise an error when the job looks at them, so that it tells all ranks."""

    def __init__(self, error: BaseException) -> None:
        self.error = error

    def _raise(self, *_: object) -> NoReturn:
        raise self.error

    __iter__ = __len__ = __getitem__ = _raise


def _flattened(job: Job, state: Mapping[Any, Any]) -> tuple[Arrays, Attrs]:
    try:
        return flatten(job, state)
    except BaseException as error:
        return _Refusal(error), {}


def _finish(job: Job, file: Name, loader: Loader) -> None:
    def finish() -> None:
        loader.finish()
        # Any call would do. In it, this rank hears of another that could not finish.
        job.checkpoints(file)

    job._together(finish)

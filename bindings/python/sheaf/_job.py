"""Collective calls.

If one rank raises an exception while it prepares a call, it still enters the call and reports the
error there. All ranks then raise the same `Invalid`, or `NoMemory`, and none is left waiting.

A signal's handler may also raise one just after a call. The others have then gone on, so that
exception is passed on as it is. Only the native count of calls tells the two cases apart.
"""

import os
import uuid
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any, Protocol, Self, TypeAlias, TypeVar

import numpy as np
from numpy.typing import NDArray

from . import _native
from ._arrays import Arrays, Described, Stored, describe, describe_metadata, hand_back, stored_array
from ._errors import Error, Expired, Invalid, NotCommitted
from ._metadata import Attrs, numpy_attrs

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer, WriteableBuffer

Cluster: TypeAlias = str | os.PathLike[str] | None
# The name of a file of checkpoints.
Name: TypeAlias = str | os.PathLike[str]
Pieces: TypeAlias = Sequence[tuple[int, int]]
T = TypeVar("T")
# As in Rust: a job that keeps saving must not keep a load of the newest from ever ending.
_MOST_TRIES = 5


class Communicator(Protocol):
    """What is needed of an mpi4py communicator."""

    def Get_rank(self) -> int: ...
    def Get_size(self) -> int: ...
    def Bcast(self, buf: Any) -> None: ...


class Checkpoint:
    """One checkpoint, never mistaken for another that comes to have its name and number.

    It can be pickled, so that another process reads this very checkpoint.
    """

    def __init__(self, pinned: _native.Pinned) -> None:
        self._pinned = pinned
        self.number = pinned.number
        self.size = pinned.size
        attrs, self._metadata_of_arrays = pinned.metadata
        self.attrs = numpy_attrs(attrs)

    @cached_property
    def arrays(self) -> dict[str, Stored]:
        """Its arrays, by name."""
        metadata = {name: (tuple(dims), numpy_attrs(attrs)) for name, dims, attrs in self._metadata_of_arrays}
        return {
            name: stored_array(element, shape, is_fortran, offset, *metadata.get(name, ((), {})))
            for name, element, is_fortran, shape, offset in self._pinned.arrays
        }

    def __reduce__(self) -> tuple[Callable[[bytes], "Checkpoint"], tuple[bytes]]:
        return _checkpoint_from_bytes, (self._pinned.to_bytes(),)


def _checkpoint_from_bytes(pinned: bytes) -> Checkpoint:
    return Checkpoint(_native.Pinned.from_bytes(pinned))


class Saving:
    """A save in the background. Nothing may be assumed to be saved until `wait` has returned."""

    def __init__(self, saving: _native.Saving) -> None:
        self._saving = saving
        self._pid = os.getpid()

    def test(self) -> bool:
        """Whether `wait` would end at once. Another rank may not know yet."""
        return os.getpid() != self._pid or self._saving.test()

    def wait(self) -> None:
        """Returns once the checkpoint is durable, or raises why it never will be."""
        # Only the parent has the thread that makes the save.
        if os.getpid() != self._pid:
            raise Invalid("a save cannot be waited for after a fork")
        self._saving.wait()


class Job:
    """This process's place in a job. Use it in a `with`, or `leave` it.

    Every rank makes the same calls. No other thread may use an array while a call has it.
    """

    def __init__(self, job: _native.Job) -> None:
        self._job = job
        self.rank = job.rank
        self.size = job.size

    @classmethod
    def join(cls, comm: Communicator | None = None) -> Self:
        """Joins the job that the launcher started, and waits for all its other ranks.

        Given an mpi4py communicator, the job is only its ranks, with their numbers in it.
        """
        if comm is None:
            return cls(_native.Job(None))
        # Ranks in C and Fortran take part in the same broadcast: 512 bytes, padded with zeros.
        name = bytearray(f"/{uuid.uuid4()}".encode().ljust(512, b"\0"))
        comm.Bcast(name)
        return cls.join_as(name.rstrip(b"\0").decode(), comm.Get_rank(), comm.Get_size())

    @classmethod
    def join_as(cls, name: str, rank: int, size: int) -> Self:
        """Joins as one of the `size` processes of this launch that give this name."""
        if rank < 0 or size < 0:
            raise Invalid(f"there can be no rank {rank} in a job of {size}")
        return cls(_native.Job.join_as(name, rank, size))

    @classmethod
    def alone(cls, cluster: Cluster = None) -> Self:
        """A job of one rank, on this folder or cluster file, or where the environment says."""
        return cls(_native.Job((cluster_file(cluster), f"python-{uuid.uuid4()}")))

    def save(self, file: Name, checkpoint: int, arrays: Arrays, attrs: Attrs | None = None) -> None:
        """Returns once the arrays are durable. A rank names only the arrays that it has.

        `attrs` are those of the checkpoint, such as the model's time. Ranks that give one must agree.
        """

        def save() -> None:
            self._job.save(os.fspath(file), checkpoint, describe(arrays), describe_metadata(arrays, attrs))

        self._together(save)

    def begin_save(
        self,
        file: Name,
        checkpoint: int,
        arrays: Arrays,
        snapshot: bool = True,
        attrs: Attrs | None = None,
    ) -> Saving:
        """Begins to save. Without a snapshot, the arrays must not change until it has ended.

        This raises the failure of the last save in the background, if nobody has waited for that.
        The new save has begun all the same, and `saving` gives it.
        """
        before, _ = self._job.progress
        try:
            blocks, metadata = describe(arrays), describe_metadata(arrays, attrs)
            return Saving(self._job.begin_save(os.fspath(file), checkpoint, blocks, metadata, snapshot))
        except BaseException as error:
            if self._job.progress[0] != before:
                raise
            if isinstance(error, Exception):
                return Saving(self._job.begin_refusal(*_refusal(error)))
            # Ctrl-C, or an exit, must not wait for `wait`, and comes out as itself.
            with suppress(Error):
                self._job.begin_refusal(*_refusal(error))
            raise

    @property
    def saving(self) -> Saving | None:
        """The save in the background that began last."""
        last = self._job.saving()
        return None if last is None else Saving(last)

    def find(self, file: Name, checkpoint: int | None = None) -> Checkpoint:
        """A checkpoint, or the newest, and what it holds."""
        return Checkpoint(self._together(lambda: self._job.pin(os.fspath(file), checkpoint)))

    def load_into(self, file: Name, arrays: Arrays, checkpoint: int | None = None) -> int:
        """Fills arrays from a checkpoint, or from the newest, and gives its number."""
        return self._load_with(file, lambda _: arrays, checkpoint)

    def _load_with(self, file: Name, layout_for: Callable[[Checkpoint], Arrays], checkpoint: int | None) -> int:
        def fill(found: Checkpoint) -> int:
            blocks = describe(layout_for(found), lambda: found.arrays)
            number = self._job.load(found._pinned, blocks)
            hand_back(blocks)
            return number

        return self._with_found(file, checkpoint, fill)

    def load(
        self, file: Name, checkpoint: int | None = None, names: Iterable[str] | None = None
    ) -> dict[str, NDArray[Any]]:
        """Whole new arrays from a checkpoint, or from the newest: all that it has, or `names`."""

        def empty(found: Checkpoint, name: str) -> NDArray[Any]:
            if (stored := found.arrays.get(name)) is None:
                raise ValueError(f"it asks for {name}, but the checkpoint has {list(found.arrays)}")
            return np.empty(stored.shape, stored.dtype, stored.order)

        def fill(found: Checkpoint) -> dict[str, NDArray[Any]]:
            nonlocal names
            names = None if names is None else list(names)  # An iterator would serve only once.
            arrays = {it: empty(found, it) for it in (found.arrays if names is None else names)}
            self._job.load(found._pinned, describe(arrays, lambda: found.arrays))
            return arrays

        return self._with_found(file, checkpoint, fill)

    def write(
        self, file: Name, checkpoint: int, size: int, pieces: Pieces, buffer: "ReadableBuffer"
    ) -> None:
        """Saves (offset, length) pieces of a file of `size` bytes, back to back in `buffer`."""
        self._together(lambda: self._job.write(os.fspath(file), checkpoint, size, pieces, as_bytes(buffer)))

    def read(self, checkpoint: Checkpoint, pieces: Pieces, buffer: "WriteableBuffer") -> None:
        """Reads (offset, length) pieces of a checkpoint from `find`, back to back into `buffer`."""
        self._together(lambda: self._job.read(checkpoint._pinned, pieces, as_bytes(buffer)))

    def resume(self, file: Name, layout: Arrays) -> int:
        """Fills arrays from the newest checkpoint that is whole, and gives its number.

        That is 0 only if the file has no checkpoint. This job's first save of the file sets aside
        the damaged ones that were passed over.
        """
        return self._resume_with(file, lambda _: layout)

    def _resume_with(self, file: Name, layout_for: Callable[[Checkpoint], Arrays]) -> int:
        blocks: list[Described] = []

        def blocks_for(found: _native.Pinned) -> list[Described]:
            checkpoint = Checkpoint(found)
            blocks[:] = describe(layout_for(checkpoint), lambda: checkpoint.arrays)
            return blocks

        number = self._together(lambda: self._job.resume(os.fspath(file), blocks_for))
        hand_back(blocks)
        return number

    def resume_pieces(self, file: Name, pieces: Pieces, buffer: "WriteableBuffer") -> int:
        """As `resume`, for (offset, length) pieces that lie back to back in `buffer`."""
        return self._together(lambda: self._job.resume_pieces(os.fspath(file), pieces, as_bytes(buffer)))

    def checkpoints(self, file: Name) -> list[int]:
        """The numbers of the checkpoints that the file keeps, the oldest first."""
        return self._together(lambda: self._job.checkpoints(os.fspath(file)))

    def go_back(self, file: Name, checkpoint: int) -> None:
        """Removes the checkpoints above this one, as `sheaf rm --after` does."""
        self._together(lambda: self._job.go_back(os.fspath(file), checkpoint))

    def pin(self, file: Name, checkpoint: int) -> None:
        """Keeps a checkpoint from expiring. It does not count as one of those that are kept."""
        self._together(lambda: self._job.pin_checkpoint(os.fspath(file), checkpoint))

    def unpin(self, file: Name, checkpoint: int) -> None:
        """Lets a checkpoint expire like any other."""
        self._together(lambda: self._job.unpin(os.fspath(file), checkpoint))

    def should_stop(self, flag: object = False) -> bool:
        """Whether to save and end now. All ranks ask, and get the same answer.

        That is so if any rank's `flag` is true, or if the time until the deadline allows only one
        more save and one more gap between these calls. It does not wait for a save in the background.
        """
        before = self._job.polls
        try:
            return self._job.should_stop(bool(flag))
        except BaseException as error:
            if self._job.polls == before:
                try:
                    self._job.refuse_should_stop(_refusal(error)[0])
                except Error:
                    # Ctrl-C, or an exit, comes out as itself.
                    if isinstance(error, Exception):
                        raise
            raise

    def leave(self) -> None:
        """Leaves the job, once any save in the background has ended.

        This raises that save's failure, if nobody has waited for it.
        """
        self._job.leave()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        try:
            self.leave()
        except Error:
            # An exception that is on its way out says more, unless it is an exit that claims success.
            if error is None or (isinstance(error, SystemExit) and not error.code):
                raise

    def _with_found(self, file: Name, checkpoint: int | None, call: Callable[[Checkpoint], T]) -> T:
        """Finds a checkpoint for a call. If the newest expires before that, finds it again."""
        expiry: str | None = None
        interruption: BaseException | None = None

        def find() -> _native.Pinned:
            nonlocal interruption
            before, _ = self._job.progress
            try:
                return self._job.pin(os.fspath(file), checkpoint)
            except BaseException as error:
                # After a call that has succeeded, only a signal's handler raises.
                if self._job.progress == (before + 1, 0):
                    interruption = error
                raise

        def find_and_call() -> T:
            nonlocal expiry
            tries = 0
            while True:
                tries += 1
                found = Checkpoint(find())
                before, _ = self._job.progress
                try:
                    return call(found)
                except Expired as error:
                    if checkpoint or tries == _MOST_TRIES:
                        raise
                    # Unless the call itself said so, the others do not look again.
                    if self._job.progress != (before + 1, Expired.status):
                        raise
                    expiry = str(error)

        def others_go_on(calls: int, status: int) -> bool:
            has_just_looked = calls % 2 == 1
            may_try_again = not checkpoint and calls < 2 * _MOST_TRIES
            return status == 0 if has_just_looked else status == Expired.status and may_try_again

        try:
            return self._together(find_and_call, others_go_on)
        except Error as error:
            if interruption is not None:
                raise interruption from None
            if expiry is None or not isinstance(error, Invalid | NotCommitted):
                raise
            # These say that no memory was touched, but the try that expired may have filled some.
            raise Expired(f"{expiry}, and then: {error}") from error

    def _together(
        self, work: Callable[[], T], others_go_on: Callable[[int, int], bool] | None = None
    ) -> T:
        """Does `work`. If it raises while the others enter a call, this rank refuses that call.

        Work of several calls says whether another follows so many, of which the last had a status.
        """
        before, _ = self._job.progress
        try:
            return work()
        except BaseException as error:
            calls, status = self._job.progress
            if calls == before or (others_go_on and others_go_on(calls - before, status)):
                try:
                    self._job.refuse(*_refusal(error))
                except Error:
                    # Ctrl-C, or an exit, comes out as itself, so that the program does not run on.
                    if isinstance(error, Exception):
                        raise
            raise


def _refusal(error: BaseException) -> tuple[str, bool]:
    """Why a call is refused, and whether for lack of memory. If this raised, none would be."""
    try:
        # The message may quote a name that UTF-8 cannot hold.
        why = str(error).encode(errors="backslashreplace").decode()
    except Exception:
        why = type(error).__name__
    if not isinstance(error, Exception):
        why = f"it was interrupted by {type(error).__name__}"
    return why, isinstance(error, MemoryError)


def cluster_file(cluster: Cluster) -> str | None:
    # `abspath` would drop `link/..` as text, and so lead elsewhere than the kernel does.
    return str(Path(cluster).absolute()) if cluster else None


def as_bytes(buffer: "ReadableBuffer") -> memoryview:
    view = memoryview(buffer)
    return view.cast("B") if view.nbytes else memoryview(bytearray())

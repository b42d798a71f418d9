"""One checkpoint as a read-only file.

Every read names the attempt that saved the checkpoint. So it gives that checkpoint's bytes or
raises, whatever has been saved, reclaimed or removed since the file was opened.
"""

import io
import os
from typing import TYPE_CHECKING

from ._errors import PeerLost
from ._job import Cluster, Job, Name, as_bytes, cluster_file

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

# A read costs a few round trips however small it is, and HDF5 makes many small ones, back
# and forth. So those are served from the last few blocks.
BLOCK = 1 << 18
KEPT_BLOCKS = 64


class _Raw(io.RawIOBase):
    _job: Job | None = None

    def __init__(self, file: Name, checkpoint: int | None, cluster: Cluster) -> None:
        self.name, self._cluster, self._position = os.fspath(file), cluster_file(cluster), 0
        self._blocks: dict[int, memoryview] = {}
        self.checkpoint = self._joined().find(file, checkpoint)

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        bases = {io.SEEK_SET: 0, io.SEEK_CUR: self._position, io.SEEK_END: self.checkpoint.size}
        if whence not in bases or bases[whence] + offset < 0:
            raise ValueError(f"cannot seek to {offset} from {whence}")
        self._position = bases[whence] + offset
        return self._position

    def readinto(self, buffer: "WriteableBuffer") -> int:
        into = as_bytes(buffer)[: self._rest()]
        if len(into) >= BLOCK:
            self._fill(self._position, into)
        elif into:
            index, within = divmod(self._position, BLOCK)
            cached = self._block(index)[within : within + len(into)]
            into = into[: len(cached)]
            into[:] = cached
        self._position += len(into)
        return len(into)

    def readall(self) -> bytes:
        rest = bytearray(self._rest())
        self._fill(self._position, memoryview(rest))
        self._position += len(rest)
        return bytes(rest)

    def close(self) -> None:
        self._leave()
        self._blocks = {}
        super().close()

    def _rest(self) -> int:
        return max(self.checkpoint.size - self._position, 0)

    def _block(self, index: int) -> memoryview:
        if (block := self._blocks.pop(index, None)) is None:
            block = memoryview(bytearray(min(BLOCK, self.checkpoint.size - index * BLOCK)))
            self._fill(index * BLOCK, block)
        if len(self._blocks) == KEPT_BLOCKS:
            del self._blocks[next(iter(self._blocks))]
        self._blocks[index] = block
        return block

    def _fill(self, offset: int, into: memoryview) -> None:
        if self.closed:
            raise ValueError("the file is closed")
        try:
            self._joined().read(self.checkpoint, [(offset, len(into))], into)
        except PeerLost:
            # The job was declared lost while this process was paused. A new job can read as well.
            self._leave()
            self._joined().read(self.checkpoint, [(offset, len(into))], into)

    def _joined(self) -> Job:
        self._job = self._job or Job.alone(self._cluster)
        return self._job

    def _leave(self) -> None:
        job, self._job = self._job, None
        if job:
            job.leave()


class File(io.BufferedReader):
    """The bytes of `checkpoint`. Once that has been reclaimed or removed, reads raise `Expired`."""

    def __init__(self, file: Name, checkpoint: int | None = None, cluster: Cluster = None) -> None:
        raw = _Raw(file, checkpoint, cluster)
        super().__init__(raw)
        self.checkpoint = raw.checkpoint

"""One checkpoint as a read-only file.

Every read names the attempt that saved the checkpoint. So it gives that checkpoint's bytes or
raises, whatever has been saved, reclaimed or removed since the file was opened.
"""

import io
from typing import TYPE_CHECKING

from ._errors import PeerLost
from ._job import Cluster, Job, as_bytes, cluster_file

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

# A read costs a few round trips however small it is, and HDF5 makes many small ones.
READ_AHEAD = 1 << 18


class _Unbuffered(io.RawIOBase):
    _job: Job | None = None

    def __init__(self, file: str, checkpoint: int | None, cluster: Cluster) -> None:
        self.name, self._cluster, self._position = file, cluster_file(cluster), 0
        self._job = Job.alone(self._cluster)
        self.checkpoint = self._job.find(file, checkpoint)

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
        if into:
            try:
                self._fill(into)
            except PeerLost:
                # The job was given up while this process was idle or paused. Any other will do.
                self._leave()
                self._fill(into)
        self._position += len(into)
        return len(into)

    def readall(self) -> bytes:
        return self.read(self._rest())

    def close(self) -> None:
        self._leave()
        super().close()

    def _rest(self) -> int:
        return max(self.checkpoint.size - self._position, 0)

    def _fill(self, into: memoryview) -> None:
        if self.closed:
            raise ValueError("the file is closed")
        self._job = self._job or Job.alone(self._cluster)
        self._job.read(self.checkpoint, [(self._position, len(into))], into)

    def _leave(self) -> None:
        job, self._job = self._job, None
        if job:
            job.leave()


class File(io.BufferedReader):
    """The bytes of `checkpoint`. Once that has been reclaimed or removed, reads raise `Expired`."""

    def __init__(self, file: str, checkpoint: int | None = None, cluster: Cluster = None) -> None:
        unbuffered = _Unbuffered(file, checkpoint, cluster)
        super().__init__(unbuffered, READ_AHEAD)
        self.checkpoint = unbuffered.checkpoint

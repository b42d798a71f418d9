"""Runs hdf5_cell.c, and gives its ranks their orders."""
from steps import Launch, eventually, hdf5_program, read_or_empty, require

PROGRAM = hdf5_program("hdf5_cell.c")
READERS = (0, 1)
WRITER = 2
FAILED = -1


class CellJob(Launch):
    """A job that has made the file with `value` in its cell, and has it open for reading."""

    def __init__(self, store, name, value):
        # Each write of the cell is a close that would otherwise be provisional, and keep other jobs out.
        super().__init__(store, [PROGRAM, name, value], 3, SHEAF_UPDATES="*")
        self.counts = [0, 0, 0]

    def order(self, rank, words):
        """Gives the file in which the rank will answer."""
        path = self.dir / f"{rank}.{self.counts[rank]}"
        self.counts[rank] += 1
        (self.dir / "order").write_text(words)
        (self.dir / "order").rename(path)
        return path.with_name(f"{path.name}.done")

    def answer(self, path):
        require(eventually(lambda: read_or_empty(path).endswith("\n"), 150), f"no answer in {path.name}: {self.err()[-300:]}")
        return int(path.read_text())

    def reads(self):
        return [self.answer(self.order(rank, "read")) for rank in READERS]

    def write(self, value):
        require(self.answer(self.order(WRITER, f"write {value}")) == 0, f"the write failed: {self.err()[-300:]}")

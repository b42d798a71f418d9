#!/usr/bin/python3
"""Row 290, and a cost that the fix for `import_keeps_a_whole_compressed_variable_in_memory` has added. A variable of positions,
xyz(particle, 3), is compressed in the chunks that netCDF gives it by default, which have one column each. The import writes each cell to a
temporary file by a call of its own, and takes 20 times as long as 82c256a9 did. CONTROL=1 has chunks of whole rows."""
import os
from pathlib import Path

import numpy

from common import SCRATCH, python_with_sheaf, run
from kit import Folder, require, verdict

WRITER = """
import h5py, numpy, sys
with h5py.File(sys.argv[1], "w") as file:
    cells = (numpy.arange(18_000_000) % 1000).astype("f8").reshape(-1, 3)
    file.create_dataset("xyz", data=cells, chunks=eval(sys.argv[2]), compression="gzip", compression_opts=1)
"""


def writes_so_far():
    """Those of this process, and of the children that it has waited for."""
    return int(dict(line.split(": ") for line in Path("/proc/self/io").read_text().splitlines())["syscw"])


run(*python_with_sheaf(), "-c", WRITER, SCRATCH / "in.h5", "666_667, 3" if os.environ.get("CONTROL") else "2_000_000, 1")
store, before = Folder(), writes_so_far()
done = store.sheaf("import", SCRATCH / "in.h5", "f", "--format", "netcdf")
writes = writes_so_far() - before
require(done.returncode == 0 and store.sheaf("export", "f", SCRATCH / "out").returncode == 0, done.stderr)
is_right = numpy.array_equal(numpy.fromfile(SCRATCH / "out"), numpy.arange(18_000_000) % 1000)
verdict(is_right and writes < 100_000, f"18 million cells take {writes} calls that write, and are {'right' if is_right else 'wrong'}")

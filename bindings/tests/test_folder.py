"""Python and Fortran on a shared folder."""

import json
import os
from unittest import mock

import numpy as np
import sheaf
import test_compiled
import test_python
import test_xarray
from numpy.testing import assert_array_equal
from rig import ClusterTest


class Compiled(test_compiled.Compiled):
    folder_format = "flat"


class Python(test_python.Python):
    folder_format = "segments"
    # It takes the key away from a cluster file.
    test_statuses_are_exceptions = None


class Xarray(test_xarray.Xarray):
    folder_format = "segments"


class Flat(ClusterTest):
    folder_format = "flat"

    def test_numpy_reads_arrays_by_their_description(self):
        arrays = {"c": np.arange(24.0).reshape(2, 3, 4), "f": np.eye(3, 5, 1, "i2", order="F")}
        self.enterContext(mock.patch.dict(os.environ, self.location))
        sheaf.save("sea", 1, arrays)
        layouts = json.loads((self.folder / "store/sea.sheaf.json").read_text())["arrays"]
        for name, layout in layouts.items():
            layout["shape"] = tuple(layout["shape"])
            assert_array_equal(np.memmap(self.folder / "store/sea", mode="r", **layout), arrays[name])
        self.assertEqual(layouts.keys(), arrays.keys())

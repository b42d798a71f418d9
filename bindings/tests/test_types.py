"""Booleans, texts and small floats, from each language to the others."""

import json
import os
import sys
from unittest import mock

import ml_dtypes
import numpy as np
import sheaf
import xarray as xr
from numpy.testing import assert_array_equal
from rig import REPOSITORY, ClusterTest

SMALL_FLOATS = [np.float16, ml_dtypes.bfloat16, ml_dtypes.float8_e4m3fn, ml_dtypes.float8_e5m2]
NUMBERS = np.arange(24).reshape(2, 3, 4)
ARRAYS = {np.dtype(each).name: NUMBERS.astype(each) for each in SMALL_FLOATS} | {
    "mask": NUMBERS % 3 == 0,
    "texts": NUMBERS.astype("S5"),
    "transposed": NUMBERS.astype("S2").T,
    "letters": np.array([b"a", b"b"]),
    "date": np.bytes_(b"2027-01-08"),
    "flag": np.True_,
}
# Rank 0 has the first cell of each array, and no rank has the second.
FILLS = """
import ml_dtypes, numpy as np, sheaf
types = [np.float16, ml_dtypes.bfloat16, ml_dtypes.float8_e4m3fn, ml_dtypes.float8_e5m2]
cells = {np.dtype(each).name: (np.ones(1, each), -0.3) for each in types}
cells |= {"mask": (np.zeros(1, bool), True), "texts": (np.array([b"ab"]), "?")}
blocks = {name: sheaf.Block(data, [2], [0], attrs={"_FillValue": fill}) for name, (data, fill) in cells.items()}
with sheaf.Job.join() as job:
    job.save("f", 1, blocks if job.rank == 0 else {})
"""
FROM_C = r"""
#include <sheaf.h>
int main(void) {
    char names[2][3] = {"ab", "cd"}, letter = 'x';
    uint16_t half = 0x3c00, brain = 0x4000;
    uint8_t yes = 1, e4 = 0x44, e5 = 0x44;
    sheaf_array arrays[] = {
        {"names", names, SHEAF_CHAR, SHEAF_ORDER_FORTRAN, 2, 1, {3, 2}}, {"letter", &letter, SHEAF_CHAR},
        {"1", &half, SHEAF_FLOAT16}, {"2", &brain, SHEAF_BFLOAT16}, {"yes", &yes, SHEAF_BOOL},
        {"3", &e4, SHEAF_FLOAT8_E4M3FN}, {"4", &e5, SHEAF_FLOAT8_E5M2}};
    sheaf_job *job;
    return sheaf_join(&job) || sheaf_save(job, "f", 1, arrays, 7) || sheaf_leave(job);
}
"""


class Types(ClusterTest):
    folder_format = "segments"

    def setUp(self):
        super().setUp()
        self.enterContext(mock.patch.dict(os.environ, self.location | {"SHEAF_INTERFACE": "lo"}))
        self.job = self.enterContext(sheaf.Job.alone())

    def assert_has(self, found, arrays):
        self.assertEqual(sorted(found), sorted(arrays))
        for name, array in arrays.items():
            assert_array_equal(found[name], array, name, strict=True)

    def test_each_comes_back_as_it_was_also_through_export_and_import(self):
        self.job.save("f", 1, ARRAYS)
        self.assert_has(sheaf.load("f"), ARRAYS)
        self.succeeds("sheaf export f out && sheaf import out g")
        self.assert_has(sheaf.load("g"), ARRAYS)
        listed = json.loads((self.folder / "out.sheaf.json").read_text())["arrays"]
        mapped = {name: np.memmap(self.folder / "out", mode="r", **{**it, "shape": tuple(it["shape"])}) for name, it in listed.items()}
        assert_array_equal(mapped["texts"].view("S5")[..., 0], ARRAYS["texts"])
        for name in "mask", "float16", "bfloat16", "float8_e4m3fn", "float8_e5m2":
            assert_array_equal(mapped[name], ARRAYS[name], strict=True)

    def test_a_block_of_texts_loads_inside_its_halo(self):
        for order in "CF":
            texts = NUMBERS[0].astype("S3", order=order)
            self.job.save(order, 1, {"t": sheaf.Block(texts, (3, 4), (0, 0), order=order)})
            part = np.full((3, 4), b"-", "S3", order=order)
            self.job.load_into(order, {"t": sheaf.Block(part, (3, 4), (2, 1), halo=1, order=order)})
            assert_array_equal(part, np.pad(texts[2:, 1:3], 1, constant_values=b"-"))
            columns = np.zeros((3, 2), "S3", order=order)
            self.job.load_into(order, {"t": sheaf.Block(columns, (3, 4), order=order, map=sheaf.Map([3, 0]), axis=1)})
            assert_array_equal(columns, texts[:, [3, 0]])
        with self.assertRaisesRegex(sheaf.Invalid, r"asks for t: char\[3\]\[4\]\[2\]"):
            self.job.load_into("C", {"t": np.zeros((3, 4), "S2")})

    def test_without_ml_dtypes_the_bits_are_kept_and_saved_again_as_that_type(self):
        self.job.save("f", 1, ARRAYS)
        with mock.patch.dict(sys.modules, ml_dtypes=None):
            raw = sheaf.load("f")
            self.job.save("g", 1, raw)
        assert_array_equal(raw["bfloat16"]["bfloat16"], ARRAYS["bfloat16"].view(np.uint16), strict=True)
        self.assert_has(sheaf.load("g"), ARRAYS)

    def test_a_fill_value_is_rounded_as_numpy_would(self):
        (self.folder / "fills.py").write_text(FILLS)
        self.succeeds(f"PYTHONPATH={':'.join(sys.path)} sheaf run -n 2 -- {sys.executable} fills.py")
        expected = {np.dtype(each).name: np.array([1, -0.3], each) for each in SMALL_FLOATS}
        unmasked = {"mask": np.array([False, True]), "texts": np.array([b"ab", b"??"])}
        self.assert_has(sheaf.load("f"), expected | unmasked)
        dataset = xr.open_dataset("f", engine="sheaf")
        masked = {"float16": np.array([1, np.nan], np.float16)}
        self.assert_has({name: dataset[name].values for name in dataset}, expected | unmasked | masked)
        self.assertEqual(dataset.bfloat16.encoding["_FillValue"], -0.3)

    def test_xarray_reads_each_and_selects_from_it(self):
        self.job.save("f", 1, ARRAYS | {"texts": sheaf.Whole(ARRAYS["texts"], dims=["z", "y", "x"])})
        dataset = xr.open_dataset("f", engine="sheaf")
        self.assert_has({name: dataset[name].values for name in dataset}, ARRAYS)
        dataset = xr.open_dataset("f", engine="sheaf")
        assert_array_equal(dataset.texts.isel(z=1, x=[0, 3]), ARRAYS["texts"][1][:, [0, 3]])
        assert_array_equal(dataset.transposed[1:3, 2], ARRAYS["transposed"][1:3, 2])

    def test_texts_in_fortrans_order_keep_their_dimension_names(self):
        self.job.save("f", 1, {"t": sheaf.Whole(ARRAYS["transposed"], dims=["x", "y", "z"])})
        stored = self.job.find("f").arrays["t"]
        self.assertEqual((stored.order, stored.shape, stored.dims), ("F", (4, 3, 2), ("x", "y", "z")))

    def test_python_reads_what_c_has_saved(self):
        (self.folder / "types.c").write_text(FROM_C)
        self.succeeds("cc types.c $(pkg-config --cflags --libs sheaf) && ./a.out")
        floats = {str(value): each(value) for value, each in enumerate(SMALL_FLOATS, 1)}
        others = {"names": np.array([b"ab", b"cd"], "S3"), "letter": np.bytes_(b"x"), "yes": np.True_}
        self.assert_has(sheaf.load("f"), floats | others)

    def test_python_reads_what_fortran_has_saved_and_would_store_it_alike(self):
        self.succeeds(f"gfortran {REPOSITORY}/bindings/tests/types.f90 $(pkg-config --cflags --libs sheaf-fortran)")
        self.assertEqual(self.succeeds("sheaf run -n 3 -- ./a.out"), "")
        expected = {
            "mask": np.array([0, 1, 1, 1, 0, 1], bool),
            "is_wet": np.True_,
            "flags": np.array([False, True]),
            "date": np.bytes_(b"2027-01-08"),
            "names": np.array([b"s0x", b"s1x", b"s2x"]),
            "grid": np.array([[b"a  ", b"bb "], [b"ccc", b"d d"]]).T,
            "bytes": np.array([-1, 2], np.int8),
            "shorts": np.array([-300, 400], np.int16),
        }
        self.assert_has(sheaf.load("types"), expected)
        self.assertEqual([self.job.find("types").arrays[name].dims for name in ("names", "grid")], [("station",), ("x", "y")])
        self.job.save("again", 1, expected)
        self.succeeds("sheaf export types one && sheaf export again other && cmp one other")
        lists = [json.loads((self.folder / f"{name}.sheaf.json").read_text())["arrays"] for name in ("one", "other")]
        self.assertEqual(*lists)

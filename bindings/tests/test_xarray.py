"""The backend for xarray."""

import multiprocessing
import os
import pickle
import unittest
from concurrent.futures import ProcessPoolExecutor
from unittest import mock

import numpy as np
import sheaf
import xarray as xr
from numpy.testing import assert_array_equal
from rig import ClusterTest
from sheaf import _pool, _selection

DIMS = ("x", "y", "z")


def field(number):
    return np.random.default_rng(number).random((30, 20, 10))


def any_indices(rng, length):
    """An index for one axis, of any kind."""
    start, stop = (int(end) for end in rng.integers(-length, length + 1, 2))
    return [
        slice(None),
        slice(start, stop, int(rng.choice([1, 1, 2, 7, -1, -3]))),
        int(rng.integers(-length, length)),
        rng.integers(-length, length, rng.integers(1, 6)),
    ][rng.integers(4)]


class Xarray(ClusterTest):
    def setUp(self):
        super().setUp()
        self.enterContext(mock.patch.dict(os.environ, self.location))
        self.addCleanup(_pool._pools[-1].leave_idle)

    def save(self, number, seed=None):
        sheaf.save("f", number, {"t": sheaf.Whole(field(seed or number), DIMS)})

    def open(self, **options):
        return self.enterContext(xr.open_dataset("f", engine="sheaf", **options))

    def test_a_reversed_slice_that_starts_before_the_first_cell_is_empty(self):
        cells = np.arange(5.0)
        filled = sheaf.Whole(cells, ["x"], {"_FillValue": -1.0})
        sheaf.save("f", 1, {"plain": sheaf.Whole(cells, ["x"]), "filled": filled})
        for variable in self.open(cache=False).values():
            for key in slice(-9, None, -1), slice(-7, -8, -2), slice(-5, None, -1):
                assert_array_equal(variable[key].values, cells[key], strict=True)

    def test_times_coordinates_and_packed_values_are_decoded(self):
        packing = {"_FillValue": -1, "scale_factor": 0.5, "coordinates": "height", "units": "K"}
        arrays = {
            "time": sheaf.Whole(np.arange(2.0), ["time"], {"units": "days since 2001-02-03"}),
            "lat": sheaf.Whole(np.array([10, 20, 30]), ["lat"]),
            "height": sheaf.Whole(np.float32(2), attrs={"units": "m"}),
            "t": sheaf.Whole(np.array([[2, 4, -1], [6, 8, 9]], "i2"), ["time", "lat"], packing),
            "rain": sheaf.Whole(np.array([1, 1e20, 3], "f4"), ["lat"], {"_FillValue": 1e20}),
            "bare": np.zeros((4, 0)),
        }
        sheaf.save("f", 7, arrays, attrs={"title": "a test"})
        dataset = self.open()
        self.assertEqual(set(dataset.coords), {"time", "lat", "height"})
        self.assertEqual((dataset.attrs, dataset.t.attrs), ({"title": "a test"}, {"units": "K"}))
        assert_array_equal(dataset.t.sel(time="2001-02-03"), [1, 2, np.nan])
        self.assertEqual(dataset.t.sel(time="2001-02-04", lat=30), 4.5)
        assert_array_equal(dataset.rain, [1, np.nan, 3])
        self.assertEqual(dataset.bare.load().sizes, {"bare_dim_0": 4, "bare_dim_1": 0})
        self.assertEqual(dataset.encoding["checkpoint"], 7)

        raw = self.open(decode_cf=False, drop_variables=["lat", "bare", "rain"])
        self.assertEqual(set(raw.variables), {"time", "height", "t"})
        assert_array_equal(raw.t.values, arrays["t"].data, strict=True)
        assert_array_equal(raw.time, [0, 1])

    def test_only_what_is_asked_for_is_read(self):
        # A terabyte, of which one row has been saved.
        row = sheaf.Block(np.ones((1, 1 << 17)), (1 << 20, 1 << 17), (5, 0), dims=("y", "x"))
        sheaf.save("f", 1, {"t": row})
        dataset = self.open()
        assert_array_equal(dataset.t[4:7, 100], [0, 1, 0])
        self.assertEqual(dataset.t[5::1000, ::10000].sum(), 14)

    def test_any_selection_is_that_of_numpy(self):
        arrays = {"c": field(1), "f": np.asfortranarray(field(1))}
        sheaf.save("f", 1, {name: sheaf.Whole(cells, DIMS) for name, cells in arrays.items()})
        dataset, rng = self.open(cache=False), np.random.default_rng(1)
        expected = xr.Dataset({name: (DIMS, cells) for name, cells in arrays.items()})
        points = {dim: xr.Variable("point", rng.integers(0, 10, 5)) for dim in DIMS}
        boxes = [{dim: any_indices(rng, dataset.sizes[dim]) for dim in DIMS} for _ in range(25)]
        for selection in {}, {"x": [0, 0, 2]}, points, *boxes:
            xr.testing.assert_identical(dataset.isel(selection), expected.isel(selection))
        for outside in 30, [0, 30]:
            self.assertRaises(IndexError, lambda: dataset.c[outside].values)

    def test_a_dataset_stays_its_checkpoint_or_has_expired(self):
        self.save(1)
        first = self.open(cache=False)
        self.save(2)
        assert_array_equal(first.t, field(1))
        assert_array_equal(self.open(checkpoint=1).t, field(1))
        assert_array_equal(self.open().t, field(2))
        self.assertRaises(sheaf.NotCommitted, self.open, checkpoint=3)
        self.succeeds("sheaf rm f")
        self.save(1, seed=9)
        self.assertRaises(sheaf.Expired, first.t.load)

    def test_dask_does_not_take_one_checkpoint_for_another(self):
        opened = []
        for number in 1, 2:
            self.save(number)
            opened.append([self.open(chunks={"x": 10}), self.open().chunk({"x": 10})])
        for before, after in zip(*opened):
            assert_array_equal((after.t - before.t).compute(), field(2) - field(1))

    def test_threads_and_processes_read_the_checkpoint_that_was_opened(self):
        self.save(1)
        dataset = pickle.loads(pickle.dumps(self.open(chunks={"x": 4, "z": 5})))
        lazy = pickle.loads(pickle.dumps(self.open()))
        self.save(2)
        for name in self.location:
            del os.environ[name]
        assert_array_equal(lazy.t, field(1))
        assert_array_equal(dataset.t.compute(scheduler="threads", num_workers=8), field(1))
        for method in "spawn", "fork":
            with ProcessPoolExecutor(2, multiprocessing.get_context(method)) as pool:
                assert_array_equal(dataset.t.compute(scheduler="processes", pool=pool), field(1))

    def test_a_dataset_outlives_its_job(self):
        self.save(1)
        dataset, failures, read = self.open(), [sheaf.PeerLost()], sheaf.Job.read

        def fail_once(*arguments):
            if failures:
                raise failures.pop()
            read(*arguments)

        with mock.patch.object(sheaf.Job, "read", fail_once):
            assert_array_equal(dataset.t, field(1))

    def test_a_store_is_named_by_its_path_and_plain_bytes_are_refused(self):
        with sheaf.Job.alone() as job:
            job.write("f", 1, 3, [(0, 3)], b"CDF")
        path = next(iter(self.location.values()))
        with mock.patch.dict(os.environ, dict.fromkeys(self.location, "")):
            self.assertRaisesRegex(ValueError, "sheaf mount", self.open, cluster=path)


class Selections(unittest.TestCase):
    def test_every_plan_gives_the_right_cells_within_its_limits(self):
        rng = np.random.default_rng(2)
        self.enterContext(mock.patch.multiple(_selection, MOST_PIECES=7, MOST_BUFFERED=100))

        def read(pieces, buffer):
            self.assertLessEqual(len(pieces), 7)
            buffer[:] = b"".join(image[start : start + length] for start, length in pieces)

        def any_wanted(length):
            spaced = range(length)[rng.integers(length) : rng.integers(9) : rng.integers(1, 3)]
            listed = np.sort(rng.integers(0, length, rng.integers(1, 5)))
            return [range(length), spaced, listed][rng.integers(3)]

        for _ in range(2000):
            shape, order = tuple(rng.integers(1, 7, rng.integers(5))), "CF"[rng.integers(2)]
            whole, wanted = rng.random(shape), [any_wanted(length) for length in shape]
            image = b"odd" + whole.tobytes(order)
            with mock.patch.object(_selection, "PIECE_COST", rng.choice([0, 20, 512])):
                cells = _selection.read_cells(sheaf.Stored(whole.dtype, shape, order, 3), wanted, read)
            assert_array_equal(cells, whole[np.ix_(*wanted)], strict=True)

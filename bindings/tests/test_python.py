"""The Python package."""

import io
import json
import os
import pickle
import sys
import tracemalloc
import weakref
from pathlib import Path
from unittest import mock

import h5py
import numpy as np
import sheaf
from numpy.testing import assert_array_equal, assert_equal
from rig import REPOSITORY, ClusterTest

TYPES = "i1 i2 i4 i8 u1 u2 u4 u8 f4 f8 c8 c16".split()


class Python(ClusterTest):
    def setUp(self):
        super().setUp()
        self.enterContext(mock.patch.dict(os.environ, self.location))
        self.job = self.enterContext(sheaf.Job.alone())

    def write(self, number, content):
        self.job.write("f", number, len(content), [(0, len(content))], content)

    def test_the_example_restarts_on_another_number_of_ranks(self):
        example = f"{sys.executable} {REPOSITORY}/examples/arrays.py"
        self.assertEqual(self.succeeds(f"sheaf run -n 4 --nodes 2 -- {example}"), "saved step 1\n")
        self.assertEqual(self.succeeds(f"mpiexec.mpich -n 3 {example}"), "saved step 2\n")
        assert_array_equal(
            sheaf.load("pond")["height"], 2.0 * np.indices((60, 100))[0], strict=True
        )

    def test_a_job_looks_after_its_own_restart(self):
        layout = {"t": np.zeros(6)[::2]}
        self.assertEqual((self.job.resume("f", layout), self.job.checkpoints("f")), (0, []))
        for step in range(1, 5):
            self.job.save("f", step, {"t": np.full(3, float(step))})
            if step == 1:
                self.job.pin("f", 1)
        self.assertEqual(self.job.checkpoints("f"), [1, 3, 4])
        self.assertEqual((self.job.resume("f", layout), layout["t"][0]), (4, 4.0))
        with self.assertRaisesRegex(sheaf.Invalid, "rank 0"):
            self.job.resume("f", {"t": "no array"})
        self.job.go_back("f", 1)
        self.job.unpin("f", 1)
        cell = np.zeros(1)
        self.assertEqual((self.job.resume_pieces("f", [(8, 8)], cell), cell[0]), (1, 1.0))

    def test_should_stop_gives_the_flag_and_refuses_one_that_is_neither_true_nor_false(self):
        self.assertEqual([self.job.should_stop(), self.job.should_stop(np.True_)], [False, True])
        with self.assertRaisesRegex(sheaf.Invalid, "rank 0: The truth value"):
            self.job.should_stop(np.ones(2))
        self.assertFalse(self.job.should_stop())

    def test_the_package_has_the_version_of_the_command(self):
        # They may have been compiled at different commits of the same sources.
        digest = sheaf.__version__[-8:]
        self.assertRegex(self.succeeds("sheaf --version"), rf"^sheaf .*[+.]{digest}\n$")

    def test_arrays_come_back_as_they_were(self):
        arrays = {type: np.arange(24).astype(type).reshape(2, 3, 4) for type in TYPES}
        arrays |= {"fortran": arrays["f8"].T, "scalar": np.float32(2.5), "empty": np.zeros((0, 3))}
        sheaf.save("f", 1, arrays)
        loaded = sheaf.load("f")
        self.assertEqual(loaded.keys(), arrays.keys())
        for name, array in arrays.items():
            assert_array_equal(loaded[name], array, strict=True)
        self.assertTrue(loaded["fortran"].flags.f_contiguous)
        self.assertEqual(list(sheaf.load("f", 1, ["i2"])), ["i2"])

    def test_plain_blocks_take_no_python_and_mean_what_others_do(self):
        # Arrays over the memory of ctypes name the machine's byte order in their buffers.
        spelt_out = [np.dtype(type).newbyteorder(sys.byteorder) for type in ("i8", "f8", "c16")]

        def blocks(cells):
            halos = {"C": [(1, 0), [2, 1]], "F": 1}
            return {
                f"{type}-{order}": sheaf.Block(np.array(cells, type, order=order), [9, 8], (np.int64(3), 2), halo, order)
                for type in [*TYPES, "f2", "?", "q", "Q", *spelt_out]
                for order, halo in halos.items()
            }

        cells = np.arange(30).reshape(5, 6)
        natively, in_python = blocks(0 * cells), blocks(0 * cells)
        with mock.patch.object(sheaf._arrays, "_block", side_effect=AssertionError):
            self.job.save("plain", 1, blocks(cells))
            self.job.load_into("plain", natively)
        with mock.patch.object(sheaf._arrays, "_plain", return_value=None):
            self.job.save("other", 1, blocks(cells))
            self.job.load_into("plain", in_python)
        self.assertEqual(self.job.find("plain").arrays, self.job.find("other").arrays)
        assert_equal(self.job.load("plain"), self.job.load("other"))
        assert_equal([it.data for it in natively.values()], [it.data for it in in_python.values()])
        assert_array_equal(natively["i4-F"].data, np.pad(cells[1:-1, 1:-1], 1))

    def test_a_call_without_memory_is_a_memory_error_and_the_job_goes_on(self):
        pieces = range(1 << 56)  # Only its length is looked at before the copy is allocated.
        with self.assertRaisesRegex(MemoryError, "rank 0: its list of pieces") as raised:
            self.job.write("f", 1, 1, pieces, b"")
        self.assertIsInstance(raised.exception, sheaf.NoMemory)
        self.assertEqual(raised.exception.status, 10)
        self.write(1, b"smaller")

    def test_dimensions_and_attributes_come_back(self):
        attrs = {"units": "°C", "range": np.array([-1.5, 2], "f4"), "flag": np.uint8(3), "on": True}
        block = sheaf.Block(np.ones((2, 3)), (2, 3), (0, 0), dims=("y", "x"), attrs=attrs)
        arrays = {"t": block, "x": sheaf.Whole(np.arange(3), ["x"]), "bare": np.array(1)}
        sheaf.save("f", 1, arrays, attrs={"time": 0.5, "levels": [1, 2]})
        self.job.begin_save("f", 2, arrays, attrs={"time": 1.5}).wait()
        first, second = self.job.find("f", 1), pickle.loads(pickle.dumps(self.job.find("f")))
        assert_equal([first.attrs, second.attrs], [{"time": 0.5, "levels": [1, 2]}, {"time": 1.5}])
        self.assertEqual([one.dims for one in second.arrays.values()], [(), ("y", "x"), ("x",)])
        assert_equal(second.arrays["t"].attrs, attrs)
        self.assertEqual(self.job.load_into("f", arrays), 2)

        inexact = [2**63, 1], [2**53 + 1, 0.5], np.longdouble(1) / 3, np.ma.array([1, 2], mask=[0, 1])
        for bad in None, b"bytes", ["a", "b"], [[1]], [], 1j, 2**63, np.uint64(2**63), *inexact:
            with self.assertRaisesRegex(sheaf.Invalid, "attribute .?bad"):
                self.job.save("f", 3, {}, {"bad": bad})
        with self.assertRaisesRegex(sheaf.Invalid, "dims of x"):
            self.job.begin_save("f", 3, {"x": sheaf.Whole(np.eye(2), "yx")}).wait()

    def test_integers_of_several_types_in_one_attribute_stay_integers(self):
        self.job.save("f", 1, {}, {"words": [np.uint64(2**60 + 1), 1, True]})
        self.assertEqual(self.job.find("f").attrs["words"].tolist(), [2**60 + 1, 1, 1])

    def test_cells_that_are_saved_by_a_map_are_loaded_by_any_map_or_block(self):
        whole = np.arange(24.0).reshape(2, 3, 4)
        for number, order in enumerate("CF", 1):
            columns = whole.reshape(2, 12, order=order)
            halves = [sheaf.Map([7, -1, 8, 2, 11], owned=4), sheaf.Map(np.array([0, 5], np.uint8))]
            held = [np.array(columns[:, ids], order=order) for ids in ([7, 0, 8, 2, 0], [0, 5])]
            attrs = [{"_FillValue": -9}, {}]
            blocks = [sheaf.Block(data, whole.shape, map=cells, axis=(1, 2), order=order, attrs=own)
                      for data, cells, own in zip(held, halves, attrs)]
            self.job.save("f", number, {"t": blocks})
            expected = np.where(np.isin(np.arange(12), [7, 8, 2, 0, 5]), columns, -9)
            assert_equal(sheaf.load("f")["t"], expected.reshape(2, 3, 4, order=order))
            back = np.full((2, 4), -1.0, order=order)
            other = sheaf.Map([8, 11, -3, 8], owned=1)
            self.job.load_into("f", {"t": sheaf.Block(back, whole.shape, map=other, axis=(-2, -1), order=order)})
            assert_equal(back, [[row[8], -9, -1, row[8]] for row in columns])

    def test_views_scalars_the_other_byte_order_and_dlpack_are_saved_and_loaded(self):
        class Foreign:
            def __init__(self, cells):
                self.__dlpack__, self.__dlpack_device__ = cells.__dlpack__, cells.__dlpack_device__

        whole = np.arange(24.0).reshape(4, 6)
        saved = {"view": whole[::-1, ::2], "big": whole.astype(">i4"), "step": 7, "time": 0.5, "broad": np.broadcast_to(1.0, (2, 2))}
        self.job.save("f", 1, saved | {"foreign": Foreign(whole)})
        assert_equal(sheaf.load("f"), saved | {"foreign": whole})
        room, big, foreign = np.full((4, 6), -1.0), np.zeros((4, 6), ">i4"), np.zeros((4, 6))
        self.job.load_into("f", {"view": room[:, 1::2], "big": big, "foreign": Foreign(foreign)})
        assert_equal([room[:, 1::2], room[:, ::2], big, foreign], [saved["view"], -1, whole, whole])
        for name in "step", "broad":
            self.assertRaisesRegex(sheaf.Invalid, "read-only", self.job.load_into, "f", {name: saved[name]})

    def test_a_load_into_views_leaves_a_halo_alone_that_is_another_blocks_cells(self):
        whole, room = np.arange(12.0).reshape(2, 6), np.zeros((2, 6))
        self.job.save("f", 1, {"a": whole})
        west = sheaf.Block(room[:, :4], (2, 6), (0, 0), halo=[(0, 0), (0, 1)])
        east = sheaf.Block(room[:, 2:], (2, 6), (0, 3), halo=[(0, 0), (1, 0)])
        self.job.load_into("f", {"a": [west, east]})
        assert_equal(room, whole)

    def test_a_load_into_views_leaves_padding_alone_that_is_another_blocks_cells(self):
        whole, room = np.arange(1.0, 9.0).reshape(2, 4), np.zeros((2, 8))
        self.job.save("f", 1, {"a": whole})
        maps = sheaf.Map([0, -1, 2, -1]), sheaf.Map([-1, 1, -1, 3])
        self.job.load_into("f", {"a": [sheaf.Block(room[:, ::2], (2, 4), map=cells, axis=1) for cells in maps]})
        assert_equal(room[:, ::2], whole)

    def test_a_load_into_shared_memory_is_refused_and_touches_none(self):
        self.job.save("f", 1, {"a": np.arange(4.0), "b": -np.arange(4.0)})
        cells = np.full(8, 9.0)
        padded = sheaf.Block(cells[::2], [4], map=sheaf.Map([0, -1, -1, 1]))
        for a, b in [
            (cells[:4], cells[:4]),
            (cells[:4], sheaf.Block(cells[3:7], [4], [0])),
            (cells[::2], cells[4:]),
            (cells[::-2], cells[1::2]),
            (cells[:4].view(">f8"), cells[3:7]),
            (padded, cells[3:7]),
            (np.lib.stride_tricks.as_strided(cells, [4], [0]), np.zeros(4)),
        ]:
            for load in self.job.load_into, self.job.resume:
                self.assertRaisesRegex(sheaf.Invalid, "shares? memory", load, "f", {"a": a, "b": b})
        assert_array_equal(cells, 9)
        self.job.resume("f", {"a": cells[::2], "b": cells[::-2]})
        assert_array_equal(cells, [0, -3, 1, -2, 2, -1, 3, 0])
        self.job.resume("f", {"a": padded, "b": cells[1:5]})
        assert_array_equal(cells, [0, 0, -1, -2, -3, -1, 1, 0])

    def test_python_that_runs_within_a_resume_may_call_the_job(self):
        self.job.begin_save("f", 1, {"a": 1})

        def layout_for(_):
            self.job.saving.wait()
            self.assertRaisesRegex(sheaf.Invalid, "within a resume", self.job.save, "f", 2, {"a": 2})
            self.assertRaisesRegex(sheaf.Invalid, "within a resume", self.job.should_stop)
            return {}

        self.assertEqual(self.job._resume_with("f", layout_for), 1)
        self.assertRaisesRegex(sheaf.Invalid, "been left", self.job._resume_with, "f", lambda _: self.job.leave() or {})
        self.assertRaisesRegex(sheaf.Invalid, "been left", self.job.checkpoints, "f")

    def test_a_path_serves_as_a_name(self):
        name, cells = Path("run") / "f", np.zeros(2)
        sheaf.save(name, 1, {"a": np.ones(2)})
        self.assertEqual((self.job.resume(name, {"a": cells}), self.job.checkpoints("run/f")), (1, [1]))
        assert_equal([cells, sheaf.load(name)["a"]], np.ones((2, 2)))

    def test_a_mistake_in_a_map_is_named(self):
        for words, ids, more in [
            ("cell 6", [1, 6], {}),
            (r"cell \[0, 1\], counted from 0, of t", [1, 1], {}),
            ("integers", [1.5, 2], {}),
            ("out of range", np.array([1, 2**63], np.uint64), {}),
            (r"needs \(2, 3\)", [1, 2, 3], {}),
            ("needs an axis", [1, 2], {"axis": None}),
            ("adjacent", [1, 2], {"axis": 2}),
            ("no start or halo", [1, 2], {"halo": 1}),
        ]:
            block = sheaf.Block(np.ones((2, 2)), (2, 6), map=sheaf.Map(ids), **{"axis": 1} | more)
            self.assertRaisesRegex(sheaf.Invalid, words, self.job.save, "f", 1, {"t": block})

    def test_a_block_is_loaded_inside_its_halo(self):
        whole, mine = np.asfortranarray(np.arange(30).reshape(5, 6)), np.full((4, 5), -1, order="F")
        self.job.save("f", 1, {"a": whole})
        self.job.load_into("f", {"a": sheaf.Block(mine, (5, 6), (1, 2), [(1, 0), (0, 2)], "F")})
        assert_array_equal(mine, np.pad(whole[1:4, 2:5], [(1, 0), (0, 2)], constant_values=-1))

    def test_numpy_makes_no_copy(self):
        arrays = {"c": np.ones((1000, 1000)), "fortran": np.ones((1000, 1000), order="F")}
        tracemalloc.start()
        self.addCleanup(tracemalloc.stop)
        self.job.save("f", 1, arrays)
        self.job.load_into("f", arrays)
        self.assertLess(tracemalloc.get_traced_memory()[1], 1_000_000)

    def test_the_background_keeps_what_it_is_lent_and_copies_the_rest(self):
        cells = np.ones(1 << 20)
        lent, saving = weakref.ref(cells), self.job.begin_save("f", 1, {"a": cells}, snapshot=False)
        del cells
        self.assertIsNotNone(lent())
        cells = np.full(1 << 20, 2.0)
        second = self.job.begin_save("f", 2, {"a": cells})
        cells[:] = -1
        self.assertTrue(saving.test())
        saving.wait()
        second.wait()
        self.assertEqual([set(sheaf.load("f", number)["a"]) for number in (1, 2)], [{1}, {2}])

    def test_a_failure_in_the_background_that_nobody_waits_for_is_raised_once(self):
        self.job.save("f", 5, {"a": np.int8(5)})
        self.job.begin_save("f", 1, {"a": np.int8(1)})
        cells = np.full(1 << 20, 6.0)
        lent = weakref.ref(cells)
        with self.assertRaisesRegex(sheaf.Conflict, "earlier save in the background"):
            self.job.begin_save("f", 6, {"a": cells}, snapshot=False)
        del cells
        self.assertIsNotNone(lent())
        self.job.saving.wait()
        self.assertEqual(set(sheaf.load("f", 6)["a"]), {6})
        self.assertRaises(sheaf.Conflict, self.job.begin_save("f", 2, {}).wait)
        self.job.begin_save("f", 7, {}).wait()
        for ending, raised in (None, sheaf.Conflict), (SystemExit(0), sheaf.Conflict), (KeyError(), KeyError):
            with self.assertRaises(raised), sheaf.Job.alone() as job:
                job.begin_save("f", 3, {})
                if ending:
                    raise ending

    def test_the_newest_is_found_again_if_it_expires_before_it_is_read(self):
        self.job.save("f", 1, {"a": np.int8(1)})
        expired = self.job.find("f")
        for number in 2, 3:
            self.job.save("f", number, {"a": np.int8(number)})
        with mock.patch.object(self.job, "find", side_effect=[expired, self.job.find("f")]):
            self.assertEqual(self.job.load("f", names=iter(["a"])), {"a": 3})

    def test_statuses_are_exceptions(self):
        self.assertRaises(sheaf.NotCommitted, sheaf.open, "f")
        for number in 1, 2, 3:
            self.job.save("f", number, {"a": np.int8(number)})
        self.assertRaises(sheaf.Expired, sheaf.load, "f", 1)
        self.assertRaises(sheaf.Conflict, self.job.begin_save("f", 3, {}).wait)
        self.assertRaises(sheaf.Invalid, self.job.save, "f", -1, {})
        self.assertRaisesRegex(sheaf.Invalid, "asks for b", sheaf.load, "f", names=["b"])
        self.assertRaisesRegex(
            sheaf.Invalid, "read-only", self.job.load_into, "f", {"a": np.int8(0)}
        )
        (self.folder / "keyless.toml").write_text(self.cluster.read_text())
        self.assertRaises(sheaf.Denied, sheaf.Job.alone, self.folder / "keyless.toml")
        self.job.leave()
        self.assertRaisesRegex(sheaf.Invalid, "has been left", self.job.find, "f")

    def test_all_ranks_are_told_of_one_ranks_mistake(self):
        self.succeeds(
            f"sheaf run -n 3 --nodes 2 -- {sys.executable} {REPOSITORY}/bindings/tests/mistakes.py"
        )
        told = [json.loads((self.folder / f"told-{rank}").read_text()) for rank in range(3)]
        self.assertTrue(told[0] and told[0] == told[1] == told[2])
        for words, message in told[0]:
            self.assertTrue(any(some in message for some in words.split("|")), (words, message))
            self.assertIn("rank 1", message)

    def test_h5py_reads_a_file_while_it_is_saved_again(self):
        rain, image = np.random.default_rng(1).random((900, 700)), io.BytesIO()
        with h5py.File(image, "w") as made:
            made.create_dataset("days/rain", data=rain, chunks=(100, 100), compression="gzip")
            made["plain"] = rain
        self.write(1, image.getvalue())
        with sheaf.open("f") as file, h5py.File(file) as opened:
            self.write(2, b"something else")
            assert_array_equal(opened["days/rain"], rain)
            self.write(3, b"and the first is reclaimed")
            self.assertRaises(sheaf.Expired, lambda: opened["plain"][:])

    def test_a_file_never_gives_the_bytes_of_its_successor(self):
        content = os.urandom(1 << 20)
        self.write(1, content)
        with sheaf.open("f") as file:
            self.assertEqual((file.checkpoint.number, file.read(), file.read(1)), (1, content, b""))
            self.assertEqual(
                (file.seek(-3, io.SEEK_END), file.read(9)), (len(content) - 3, content[-3:])
            )
            self.assertFalse(file.writable())
            self.succeeds("sheaf rm f")
            self.write(1, bytes(1 << 20))
            file.seek(0)
            self.assertRaises(sheaf.Expired, file.read, 1)

    def test_a_file_reads_the_same_from_anywhere(self):
        rng = np.random.default_rng(2)
        content = rng.bytes(20_000_001)
        self.write(1, content)
        with sheaf.open("f") as file:
            for _ in range(150):
                start, length = int(rng.integers(21_000_000)), int(2 ** rng.uniform(0, 20))
                file.seek(start)
                self.assertTrue(
                    file.read(length) == content[start : start + length], (start, length)
                )

    def test_a_file_outlives_its_job(self):
        self.write(1, b"still here")
        with sheaf.open("f") as file:
            with mock.patch.object(file.raw._job, "read", side_effect=sheaf.PeerLost):
                self.assertEqual(file.read(), b"still here")

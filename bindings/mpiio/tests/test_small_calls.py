"""Writes that wait in buffers, overlays and the ranks' own segments, and opens that share a draft."""

import re
import sys
from array import array

from rig import CLIENTS, MPIS, TIMEOUT, Rig


class SmallCalls(Rig):
    def shuffle(self, seed, threads, *more):
        self.job("openmpi", 4, sys.executable, CLIENTS / "shuffle.py", seed, 120, threads, *more)
        self.assert_same_bytes("shuffled", "expected")
        self.sheaf("verify", "shuffled")

    def test_random_calls_agree_with_a_copy_in_memory(self):
        self.shuffle(1, "single")

    def test_random_calls_when_barriers_cannot_be_collective(self):
        self.shuffle(2, "multiple")

    def test_random_calls_among_columns_of_tiny_pieces(self):
        self.shuffle(3, "single", "columns")

    def test_columns_of_tiny_pieces_are_not_saves(self):
        self.env["SHEAF_LOG"] = "info"
        client = self.compile("mpicc.openmpi", "columns.c")
        job = self.launch("openmpi", 5, client, "sheaf:columns", 300000, "blocking")
        log = job.communicate(timeout=TIMEOUT)[1]
        self.assertEqual((job.returncode, re.findall(r"event\W+draft", log)), (0, []), log)
        self.assertTrue(self.export("columns").read_bytes() == array("q", range(1500000)).tobytes())

    def test_writes_over_an_unpublished_collective_one_keep_their_order(self):
        client = self.compile("mpicc.openmpi", "overwrites.c")
        for threads in [[], ["threads"]]:
            with self.subTest(threads):
                self.job("openmpi", 4, client, f"sheaf:{len(threads)}-", *threads)

    def test_separate_opens_in_one_job_share_their_writes(self):
        expected = {"selves": b"dabc", "halves": b"dabc", "raced": b"abcdefghijkl"}
        expected.update(followed=b"abcd", twice=b"01234567")
        for mpi in MPIS:
            with self.subTest(mpi):
                self.job(mpi, 4, self.compile(f"mpicc.{mpi}", "apart.c"))
                for name, contents in expected.items():
                    self.assertEqual(self.export(name).read_bytes(), contents)
                    self.sheaf("rm", name)

    def interleave(self, ranks, how, records, passes=1):
        """Gives the size of the file, and how many times its draft was compacted or saved to."""
        self.env["SHEAF_LOG"] = "info"
        client = self.compile("mpicc.openmpi", "layers.c")
        job = self.launch("openmpi", ranks, client, how, records, passes)
        log = job.communicate(timeout=TIMEOUT)[1]
        self.assertEqual(job.returncode, 0, log)
        expected = array("l", range(ranks * records * 5876)).tobytes()
        self.assertTrue(self.export("layers").read_bytes() == expected)
        self.sheaf("verify", "layers")
        return len(expected), len(re.findall(r'event\W+draft', log))

    def test_small_writes_are_not_saves(self):
        for how in ["alone", "together"]:
            self.assertEqual(self.interleave(4, how, 100)[1], 0)

    def test_layers_that_pile_up_are_compacted(self):
        self.assertIn(self.interleave(2, "zigzag", 150)[1], range(1, 5))

    def test_more_ranks_than_an_image_may_have_layers(self):
        self.assertGreater(self.interleave(66, "alone", 25)[1], 0)
        self.sheaf("rm", "layers")
        self.assertEqual(self.interleave(66, "together", 2)[1], 2)

    def test_a_file_that_is_written_over_and_over_does_not_grow(self):
        size, _ = self.interleave(4, "alone", 50, passes=8)
        try:
            self.eventually("old passes were freed", lambda: self.stored_bytes() < 3 * size)
        except AssertionError as failure:
            failure.add_note(f"The file has {size} bytes.\n{self.succeeds('du', '--all', '--block-size=1', '.')}")
            raise


class SmallCallsInFolder(SmallCalls):
    folder_format = "segments"

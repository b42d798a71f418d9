"""Writes that wait in buffers, overlays and the ranks' own segments, and opens that share a draft."""

import sys

from rig import CLIENTS, MPIS, Rig


class SmallCalls(Rig):
    def shuffle(self, seed, threads):
        self.job("openmpi", 4, sys.executable, CLIENTS / "shuffle.py", seed, 120, threads)
        self.assert_same_bytes("shuffled", "expected")
        self.sheaf("verify", "shuffled")

    def test_random_calls_agree_with_a_copy_in_memory(self):
        self.shuffle(1, "single")

    def test_random_calls_when_barriers_cannot_be_collective(self):
        self.shuffle(2, "multiple")

    def test_separate_opens_in_one_job_share_their_writes(self):
        expected = {"selves": b"dabc", "halves": b"dabc", "raced": b"abcdefghijkl"}
        expected.update(followed=b"abcd", twice=b"0123")
        for mpi in MPIS:
            with self.subTest(mpi):
                self.job(mpi, 4, self.compile(f"mpicc.{mpi}", "apart.c"))
                for name, contents in expected.items():
                    self.assertEqual(self.export(name).read_bytes(), contents)
                    self.sheaf("rm", name)


class SmallCallsInFolder(SmallCalls):
    folder_format = "segments"

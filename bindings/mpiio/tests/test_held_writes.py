"""Collective writes that stay with their ranks until somebody needs them."""

import sys

from rig import CLIENTS, Rig


class HeldWrites(Rig):
    def write_variables(self, ranks, seed, steps, threads="single"):
        self.env["SHEAF_EVERY_RANK"] = "1"
        output = self.job("openmpi", ranks, sys.executable, CLIENTS / "variables.py", seed, steps, threads)
        self.assert_same_bytes("variables", "expected")
        self.sheaf("verify", "variables")
        return output

    def test_every_later_call_finds_them(self):
        self.write_variables(4, 1, 300)

    def test_also_when_barriers_cannot_be_collective(self):
        self.write_variables(3, 2, 300, "multiple")


class HeldWritesInFolder(HeldWrites):
    folder_format = "segments"

    def test_a_hundred_variables_make_a_file_or_two_for_each_rank(self):
        self.assertLessEqual(int(self.write_variables(4, 0, 100)), 2 * 4)

    def test_more_ranks_than_a_revision_usually_adds_layers(self):
        self.write_variables(35, 0, 3)

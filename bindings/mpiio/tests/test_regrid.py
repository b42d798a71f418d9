"""Restarts on another grid, by the ranks of one node, from a folder."""

import os

from rig import Rig

ROWS, WIDTH = 1000, 12001
SIZE = 8 * ROWS * WIDTH
# The first reader has a fifteenth of the first writer's columns, so it would fetch far too much by itself.
WRITERS = [0, 7500, 10000, 11500, WIDTH]
FEWER = [0, 500, 9000, WIDTH]
MORE = [0, 500, 500, 501, 3000, 7000, 11999, WIDTH]
WITH_GAPS = [100, 600, 5000, 11000]


class Regrid(Rig):
    folder_format = "segments"

    def setUp(self) -> None:
        super().setUp()
        self.compile("mpicc.openmpi", "regrid.c", "-O2")
        self.move("write", WRITERS)

    def move(self, how: str, cuts: list[int]) -> list[str]:
        job = self.launch("openmpi", len(cuts) - 1, "./client", "sheaf:field", how, ROWS, WIDTH, *cuts, nodes=1)
        return self.finish(job).split()

    def test_the_ranks_share_the_reading(self) -> None:
        for cuts in FEWER, MORE, WITH_GAPS:
            with self.subTest(cuts=cuts):
                fetched = list(map(int, self.move("read", cuts)))
                self.assertEqual(len(fetched), len(cuts) - 1)
                # Whole windows and blocks make that 1.1 to 1.5 equal parts. A leader would read the whole file.
                self.assertLess(max(fetched), 2.5 * SIZE / len(fetched), fetched)

    def test_damage_fails_the_read_on_every_rank(self) -> None:
        largest = max((it for it in self.store.rglob("*") if it.is_file()), key=lambda it: it.stat().st_size)
        before = largest.stat()
        largest.chmod(0o600)
        with largest.open("r+b") as file:
            file.seek(before.st_size // 2)
            file.write(b"\xff" * (64 << 10))
        os.utime(largest, ns=(before.st_atime_ns, before.st_mtime_ns))
        self.assertEqual(self.move("read", FEWER), ["damaged"] * 3)


class FlatRegrid(Regrid):
    folder_format = "flat"

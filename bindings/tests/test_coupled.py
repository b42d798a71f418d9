"""Two components of one `mpiexec` run, each a job of its own."""

import struct
import sys
from itertools import permutations

from rig import PREFIX, REPOSITORY, ClusterTest

SOURCE = REPOSITORY / "bindings/tests/coupled"
FLAGS = "-O2 -Wall -Werror"
MPIEXEC = {
    "mpich": "mpiexec.mpich",
    "openmpi": "TMPDIR=$(mktemp -d -p $PWD) mpiexec.openmpi --allow-run-as-root --oversubscribe",
}
JOINS_WORLD = """
import os, sys, sheaf
sys.path.append("/usr/lib/python3/dist-packages")
from mpi4py import MPI
with sheaf.Job.join(MPI.COMM_WORLD):
    os.write(1, b"joined 0\\n")
"""


class Coupled(ClusterTest):
    def check(self, mpi, program):
        expected = {"ice": [3, 0], "ocean": [5, 4, 2, 1], "world": range(6)}
        for how in "by-name", "by-communicator":
            self.succeeds(f"{MPIEXEC[mpi]} -n 6 {program} {how}")
            for file, ranks in expected.items():
                self.assertEqual(self.exported(file), struct.pack(f"{len(ranks)}i", *ranks))
                self.succeeds(f"sheaf rm {file}")

    def test_c(self):
        for mpi in MPIEXEC:
            self.succeeds(f"mpicc.{mpi} {FLAGS} {SOURCE}.c $(pkg-config --cflags --libs sheaf)")
            self.check(mpi, "./a.out")

    def test_fortran(self):
        sources = f"{PREFIX}/share/sheaf/sheaf_mpi.f90 {SOURCE}.f90"
        library = "$(pkg-config --cflags --libs sheaf-fortran)"
        for mpi in MPIEXEC:
            self.succeeds(f"mpif90.{mpi} {FLAGS} {sources} {library}")
            self.check(mpi, "./a.out")

    def test_python(self):
        self.check("openmpi", f"{sys.executable} {SOURCE}.py")

    def test_three_languages_join_in_any_order(self):
        joins = REPOSITORY / "testing/regressions/interfaces/joins_world"
        sources = f"{PREFIX}/share/sheaf/sheaf_mpi.f90 {joins}.f90"
        self.succeeds(f"mpicc.openmpi {joins}.c $(pkg-config --cflags --libs sheaf) -o c")
        self.succeeds(f"mpif90.openmpi {sources} $(pkg-config --cflags --libs sheaf-fortran) -o f")
        (self.folder / "joins.py").write_text(JOINS_WORLD)
        for order in permutations(["./c", "./f", f"{sys.executable} joins.py"]):
            said = self.succeeds(f"{MPIEXEC['openmpi']} -n 1 {' : -n 1 '.join(order)}")
            self.assertEqual(said.split(), ["joined", "0"] * 3)


class CoupledInAFolder(Coupled):
    folder_format = "segments"

"""Two components of one `mpiexec` run, each a job of its own."""

import struct
import sys

from rig import PREFIX, REPOSITORY, ClusterTest

SOURCE = REPOSITORY / "bindings/tests/coupled"
FLAGS = "-O2 -Wall -Werror"
MPIEXEC = {
    "mpich": "mpiexec.mpich",
    "openmpi": "TMPDIR=$(mktemp -d -p $PWD) mpiexec.openmpi --allow-run-as-root --oversubscribe",
}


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


class CoupledInAFolder(Coupled):
    folder_format = "segments"

"""Memory on a GPU is an error on all ranks, and no crash. testing/gpu/ has the programs, and the stand-in for the driver."""

from rig import PREFIX, REPOSITORY, ClusterTest

SOURCES = REPOSITORY / "testing/gpu"
FLAGS = "-O2 -Wall -Werror"


class OnGpu(ClusterTest):
    folder_format = "segments"

    def setUp(self):
        super().setUp()
        self.environment["LD_LIBRARY_PATH"] = f"{self.folder}:{PREFIX}/lib"
        self.succeeds(f"cc {FLAGS} -shared -fPIC -Wl,-soname,libcuda.so.1 {SOURCES}/stand_in.c -o libcuda.so.1")

    def test_c(self):
        self.succeeds(f"cc {FLAGS} {SOURCES}/ranks.c $(pkg-config --cflags --libs sheaf) -ldl -o ranks")
        self.succeeds("sheaf run -n 2 -- ./ranks")
        self.assertEqual(self.newest("f")["number"], 6)

    def test_fortran(self):
        self.succeeds(f"gfortran {FLAGS} {SOURCES}/ranks.f90 $(pkg-config --cflags --libs sheaf-fortran) ./libcuda.so.1 -o ranks")
        self.succeeds("sheaf run -n 2 -- ./ranks")
        self.assertEqual(self.newest("f")["number"], 1)

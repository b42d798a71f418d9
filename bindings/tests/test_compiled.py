"""The installed C and Fortran libraries under both MPI launchers, and the examples."""

import sys
from concurrent.futures import ThreadPoolExecutor

import matplotlib.image
import numpy as np
import xarray as xr
from rig import PREFIX, REPOSITORY, ClusterTest

HEAT = REPOSITORY / "examples/heat"
FLAGS = "-O2 -Wall -Werror"
LIBRARY = "$(pkg-config --cflags --libs sheaf-fortran)"
# Every rank sets a trap that kills it when all of a checkpoint is written, and none committed.
DOOMED = """sh -c 'echo kill > $$.Written; SHEAF_TRAPS=. exec "$0" "$@"'"""


def heat_after(steps):
    """What the solver should come to, worked out with neither Sheaf nor MPI."""
    x, y, z = np.indices((96, 80, 64)) + 2
    t = ((7 * x**2 + 11 * y**2 + 13 * z**2) % 101).astype(float)
    for _ in range(steps):
        p, inner = np.pad(t, 1), slice(1, -1)
        along_x = p[:-2, inner, inner] + p[2:, inner, inner]
        along_y = p[inner, :-2, inner] + p[inner, 2:, inner]
        along_z = p[inner, inner, :-2] + p[inner, inner, 2:]
        t = ((along_x + along_y) + (along_z + t)) / 7
    time_and_axes = np.concatenate([[steps], *(np.arange(1.0, cells + 1) for cells in t.shape)])
    return np.int64(steps).tobytes() + t.tobytes(order="F") + time_and_axes.tobytes()


def dye_after(steps):
    """The same for the model on a mesh."""
    cell = np.arange(1, 20012)
    dye = ((cell[:, None] ** 2 + 7 * np.arange(1, 7)) % 101).astype(float)
    first, second, third = np.array([cell, 3 * cell + 17, 141 * cell]) % len(cell)
    for _ in range(steps):
        dye = ((dye[first] + dye[second]) + (dye[third] + 32 * dye)) / 35
    return dye.tobytes(order="F")


class Compiled(ClusterTest):
    def survives_a_kill(self, mpiexec):
        # Two jobs at once must not be taken for one.
        with ThreadPoolExecutor() as pool:
            lines = [f"{mpiexec} -n 2 ./heat unbroken 40", f"{mpiexec} -n 2 ./heat broken 10"]
            self.assertEqual(list(pool.map(self.succeeds, lines))[1], "saved step 10\n")
        self.succeeds(f"{mpiexec} -n 8 ./heat broken 20")

        killed = self.attempt(f"{mpiexec} -n 4 {DOOMED} ./heat broken 40")
        self.assertNotEqual(killed.returncode, 0)
        self.assertEqual(len(list(self.folder.glob("*.sprung"))), 1, killed)
        self.assertEqual(self.newest("broken")["number"], 20)

        said = self.succeeds(f"{mpiexec} -n 3 ./heat broken 40")
        self.assertEqual(said, "restarted from step 20\nsaved step 30\nsaved step 40\n")
        self.assertTrue(self.exported("broken") == self.exported("unbroken") == heat_after(40))
        self.assertIn("temperature: float64(96, 80, 64)", self.succeeds("sheaf ls"))

    def test_heat_under_mpich_built_with_pkg_config(self):
        self.succeeds(f"mpif90.mpich {FLAGS} {HEAT}/heat.f90 {LIBRARY} -o heat")
        self.survives_a_kill("mpiexec.mpich")

    def test_heat_under_open_mpi_built_with_cmake(self):
        options = f"-DCMAKE_PREFIX_PATH={PREFIX} -DMPI_Fortran_COMPILER=mpif90.openmpi"
        self.succeeds(f"cmake -S {HEAT} -B . {options} && cmake --build .")
        # Launchers that start at the same moment race to make a folder that they would share.
        self.survives_a_kill(
            "TMPDIR=$(mktemp -d -p $PWD) mpiexec.openmpi --allow-run-as-root --oversubscribe"
        )

    def test_a_model_on_a_mesh_is_killed_and_restarts_on_other_ranks_bit_for_bit(self):
        self.succeeds(f"mpif90.mpich {FLAGS} {REPOSITORY}/examples/mesh.f90 {LIBRARY} -o mesh")
        self.succeeds("mpiexec.mpich -n 5 ./mesh dye 20")
        killed = self.attempt(f"mpiexec.mpich -n 4 {DOOMED} ./mesh dye 40")
        self.assertEqual(len(list(self.folder.glob("*.sprung"))), 1, killed)
        said = self.succeeds("mpiexec.mpich -n 3 ./mesh dye 40")
        self.assertEqual(said, "restarted from step 20\nsaved step 30\nsaved step 40\n")
        self.assertTrue(self.exported("dye") == dye_after(40))

    def test_xarray_reads_and_plots_what_heat_has_saved(self):
        self.succeeds(f"mpif90.mpich {FLAGS} {HEAT}/heat.f90 {LIBRARY} -o heat")
        self.succeeds("mpiexec.mpich -n 2 ./heat heat 10")
        with xr.open_dataset("heat", engine="sheaf", cluster=[*self.location.values()][0]) as heat:
            self.assertEqual(heat.temperature.time, np.datetime64("2000-01-01T00:00:10"))
            self.assertEqual(dict(heat.temperature.sizes), {"x": 96, "y": 80, "z": 64})
            self.assertTrue(heat_after(10)[8:].startswith(heat.temperature.values.tobytes("F")))
        self.succeeds(f"{sys.executable} {HEAT}/plot.py heat heat.png")
        colours = np.unique(matplotlib.image.imread(self.folder / "heat.png").reshape(-1, 4), axis=0)
        self.assertGreater(len(colours), 200)

    def test_the_module_works_as_documented(self):
        source = REPOSITORY / "bindings/tests/interface.f90"
        self.succeeds(f"gfortran {FLAGS} {source} {LIBRARY} -o interface")
        self.assertEqual(self.succeeds("sheaf run -n 3 --nodes 2 -- ./interface"), "")
        listed = [(one["name"], one["element"], one["shape"]) for one in self.newest("f")["arrays"]]
        scalars = ["complex128", "complex64", "float32", "float64", "int64"]
        expected = [(name, name, []) for name in scalars] + [
            ("u", "int32", [2, 3]),
            ("v", "int32", [3, 2]),
        ]
        self.assertEqual(listed, expected)

    def test_the_module_works_without_optimisation(self):
        self.module_works_with("-O0")

    def test_the_module_works_under_an_old_models_flags(self):
        self.module_works_with("-O2 -fno-automatic -fno-realloc-lhs")

    def test_the_module_works_with_every_check_of_the_compiler(self):
        self.module_works_with("-O1 -fcheck=all,no-array-temps")

    def module_works_with(self, flags):
        self.succeeds(f"gfortran {flags} -c {PREFIX}/share/sheaf/sheaf.f90")
        for program in "interface", "copies", "types", "maps", "restarts":
            source = REPOSITORY / f"bindings/tests/{program}.f90"
            self.succeeds(f"gfortran {flags} sheaf.o {source} $(pkg-config --libs sheaf) -o {program}")
            self.assertEqual(self.succeeds(f"sheaf run -n 3 --nodes 2 -- ./{program}"), "")

    def test_the_c_example_builds_with_pkg_config(self):
        self.succeeds(f"cc {REPOSITORY}/examples/arrays.c $(pkg-config --cflags --libs sheaf)")
        self.assertEqual(self.succeeds("mpiexec.mpich -n 2 ./a.out"), "saved step 3\n")

    def test_the_rust_example_carries_on_where_it_stopped(self):
        for ranks, line in (4, "step 1, at a height of 0.5"), (3, "step 2, at a height of 1"):
            said = self.succeeds(f"sheaf run -n {ranks} -- {PREFIX.parent}/debug/examples/arrays")
            self.assertEqual(said, f"saved {line}\n" * ranks)

    def test_the_rust_example_of_pieces_counts_its_runs(self):
        for count in 1, 2:
            said = self.succeeds(f"sheaf run -n 3 -- {PREFIX.parent}/debug/examples/checkpoint")
            expected = [f"rank {rank} has run {count} times" for rank in range(3)]
            self.assertEqual(sorted(said.splitlines()), expected)

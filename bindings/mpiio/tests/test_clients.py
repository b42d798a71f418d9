"""Programs that know nothing of Sheaf write the same with it as without it."""

from array import array

from rig import MPIS, Rig, library


class Clients(Rig):
    def both_ways(self, mpi, ranks, client, name):
        """Runs a client natively and on Sheaf. It must print the same."""
        native = self.job(mpi, ranks, client, f"native-{name}", preload=False)
        self.assertEqual(self.job(mpi, ranks, client, f"sheaf:{name}"), native)
        return native

    def test_every_datatype_constructor(self):
        for mpi in MPIS:
            with self.subTest(mpi):
                printed = self.both_ways(mpi, 4, self.compile(f"mpicc.{mpi}", "types.c"), mpi)
                self.assertIn("nested", printed)
                self.assert_same_bytes(mpi, f"native-{mpi}")

    def test_modes_sizes_errors_and_communicators(self):
        for mpi in MPIS:
            with self.subTest(mpi):
                self.job(mpi, 4, self.compile(f"mpicc.{mpi}", "calls.c"))
                # The first close of `sizes` writes nothing, so all are in doubt, and each takes the place of the last.
                kept = {"even": [1], "odd": [1], "sizes": [3]}
                found = self.checkpoints()
                # Its ranks close handles of their own at the same time, so some commits may merge.
                # One close may be kept as the last whole version, since later ones overwrite a part of it.
                *whole, newest = found.pop("overlaps")
                self.assertLessEqual(len(whole), 1)
                self.assertIn(newest, range(1, 6))
                self.assertEqual(found, kept)
                self.assertEqual(self.export("overlaps").read_bytes(), b"0123----efghi")
                self.assertEqual(self.export("odd").read_bytes(), b"13")
                self.assertEqual((self.dir / "passed-on").read_bytes(), b"0123")
                for name in [*kept, "overlaps"]:
                    self.sheaf("rm", name)

    def test_nonblocking_and_split_calls(self):
        for mpi in MPIS:
            with self.subTest(mpi):
                self.job(mpi, 4, self.compile(f"mpicc.{mpi}", "requests.c"))
                self.assertEqual(self.export("rows").read_bytes(), array("i", range(72)).tobytes())
                self.sheaf("rm", "rows")

    def test_fortran_preloaded_and_linked(self):
        for mpi in MPIS:
            with self.subTest(mpi):
                self.both_ways(mpi, 3, self.compile(f"mpifort.{mpi}", "field.f90"), mpi)
                flags = ["-Wl,--no-as-needed", library(mpi)]
                linked = self.compile(f"mpifort.{mpi}", "field.f90", *flags)
                self.job(mpi, 2, linked, f"sheaf:{mpi}", preload=False)
                self.assertEqual(self.checkpoints()[mpi], [1, 2])
                self.assert_same_bytes(mpi, f"native-{mpi}")

    def test_hdf5(self):
        for mpi in MPIS:
            with self.subTest(mpi):
                client, name = self.compile(f"h5pcc.{mpi}", "hdf5.c", "-shlib"), f"{mpi}.h5"
                self.both_ways(mpi, 4, client, name)
                # What was kept for the doubt stays until the next commit.
                self.assertEqual(self.checkpoints()[name], [1, 2, 3])
                self.succeeds("h5diff", self.export(name), f"native-{name}")

    def test_pnetcdf(self):
        # Debian builds it for Open MPI only.
        client = self.compile("mpicc.openmpi", "pnetcdf.c", "-lpnetcdf")
        self.both_ways("openmpi", 4, client, "ocean.nc")
        self.assertEqual(self.checkpoints(), {"ocean.nc": [1, 2, 3]})
        self.job("openmpi", 1, "ncmpidiff", self.export("ocean.nc"), "native-ocean.nc")
        native = (self.dir / "native-ocean.nc").read_bytes()
        self.assertEqual(self.export("ocean.nc").stat().st_size, len(native))

        # This program has PnetCDF linked in statically, so it needs the way round in the guide.
        (self.dir / "ocean.nc").write_bytes(native[:8])
        self.job("openmpi", 2, "ncmpidiff", "sheaf:ocean.nc", "native-ocean.nc")

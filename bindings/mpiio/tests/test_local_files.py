"""A path in Sheaf never harms the local file that has the same name without the prefix."""

from rig import MPIS, Rig

PRECIOUS = "a year of results"


class LocalFiles(Rig):
    def setUp(self):
        super().setUp()
        self.local = self.dir / "out"
        self.local.write_text(PRECIOUS)

    def pnetcdf(self, client, path, *steps):
        return self.job("openmpi", 2, client, path, *steps).split()

    def test_pnetcdf(self):
        self.creates_and_deletes("-lpnetcdf")

    def test_pnetcdf_linked_statically(self):
        self.creates_and_deletes("-l:libpnetcdf.a")

    def creates_and_deletes(self, library):
        client = self.compile("mpicc.openmpi", "pnetcdf_create.c", library)
        for step, status, kept in [
            ("clobber", "NC_NOERR", {"out": [1]}),
            ("noclobber", "NC_EEXIST", {"out": [1]}),
            ("delete", "NC_NOERR", {}),
            ("abort", "NC_NOERR", {}),
            ("noclobber", "NC_NOERR", {"out": [1]}),
        ]:
            self.assertEqual(self.pnetcdf(client, "sheaf:out", step), [status], step)
            self.assertEqual(self.local.read_text(), PRECIOUS, step)
            self.assertEqual(self.checkpoints(), kept)

    def test_a_program_with_pnetcdf_in_it_cannot_remove_the_local_file_by_stepping_over_the_prefix(self):
        client = self.compile("mpicc.openmpi", "pnetcdf_create.c", "-l:libpnetcdf.a")
        self.assertEqual(self.pnetcdf(client, "sheaf:out", "unlink"), ["NC_EFILE"])
        self.assertEqual(self.local.read_text(), PRECIOUS)

    def test_pnetcdf_still_clobbers_a_local_file_that_it_is_asked_to(self):
        for library in ["-lpnetcdf", "-l:libpnetcdf.a"]:
            client = self.compile("mpicc.openmpi", "pnetcdf_create.c", library)
            self.local.write_text(PRECIOUS * 1000)
            statuses = self.pnetcdf(client, "out", "noclobber", "clobber")
            self.assertEqual(statuses, ["NC_EEXIST", "NC_NOERR"])
            self.assertNotIn(PRECIOUS.encode(), self.local.read_bytes())

    def test_hdf5(self):
        for mpi in MPIS:
            with self.subTest(mpi):
                client = self.compile(f"h5pcc.{mpi}", "hdf5_create.c", "-shlib")
                self.job(mpi, 2, client, "sheaf:out")
                self.assertEqual(self.local.read_text(), PRECIOUS)
                self.assertEqual(self.checkpoints(), {"out": [1], "out.incomplete": [1]})
                self.sheaf("export", "out.incomplete", f"{mpi}.h5")
                self.assertIn("unclosed", self.succeeds("h5ls", f"{mpi}.h5"))
                self.sheaf("rm", "out")
                self.sheaf("rm", "out.incomplete")

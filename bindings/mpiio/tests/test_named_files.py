"""SHEAF_FILES stores a file by its name, for programs that cannot pass a prefix."""

from rig import TIMEOUT, Rig


class Named:
    def write(self, path, *before):
        """What the close gave, and what the layer said."""
        job = self.launch("mpich", 2, *before, "./client", path, "a", 0, 4)
        output, errors = job.communicate(timeout=TIMEOUT)
        return set(output.split()), errors

    def setUp(self):
        super().setUp()
        self.compile("mpicc.mpich", "path_writer.c")
        self.env["SHEAF_FILES"] = "other:rst_*"


class OnServers(Named, Rig):
    def test_a_file_is_stored_under_its_whole_path(self):
        said = "sheaf: 1 file committed, 0 left to MPI\n"
        self.assertEqual(self.write("rst_00:00"), ({"success"}, said))
        self.write("history")
        self.assertEqual(self.checkpoints(), {f"{self.dir}/rst_00:00": [1]})
        self.assertEqual((self.dir / "history").read_text(), "aaaa")
        self.assertIn("has none of its data", (self.dir / "rst_00:00").read_text())

    def test_ranks_follow_the_first_if_the_setting_reaches_only_some(self):
        unset = '[ $PMI_RANK = 1 ] && unset SHEAF_FILES; exec "$@"'
        self.assertEqual(self.write("rst_1", "sh", "-c", unset, "sh")[0], {"success"})
        self.sheaf("export", self.dir / "rst_1", "copy")
        self.assertEqual((self.dir / "copy").read_text(), "aaaa")


class InSegments(Named, Rig):
    folder_format = "segments"

    def test_a_file_is_stored_under_its_path_from_the_folder_and_must_be_in_it(self):
        self.assertEqual(self.write("store/run/rst_1")[0], {"success"})
        self.assertEqual(self.checkpoints(), {"run/rst_1": [1]})
        outcomes, said = self.write("rst_2")
        self.assertEqual((outcomes, list(self.dir.glob("rst_2*"))), ({"other"}, []))
        self.assertIn("is not in", said)

    def test_a_file_goes_the_first_way_that_fits(self):
        self.env["SHEAF_PATHS"] = str(self.dir)
        for path in ["sheaf:run/rst_1", "store/rst_2", "history"]:
            self.assertEqual(self.write(path), ({"success"}, "sheaf: 1 file committed, 0 left to MPI\n"))
        self.assertEqual(self.checkpoints(), {"run/rst_1": [1], "rst_2": [1]})
        self.assertEqual((self.dir / "history").read_text(), "aaaa")

    def test_an_open_is_refused_while_an_ordinary_file_is_at_the_path(self):
        self.write("store/rst_1")
        for name in ["rst_1", "rst_2"]:
            (self.store / name).unlink(missing_ok=True)
            (self.store / name).write_text("serial")
            outcomes, said = self.write(f"store/{name}")
            self.assertEqual(outcomes, {"other"})
            self.assertIn("use SHEAF_PATHS", said)
            self.assertEqual((self.store / name).read_text(), "serial")
        self.assertEqual(self.checkpoints(), {"rst_1": [1]})

    def test_a_flat_file_in_a_copy_of_its_folder_is_not_taken_for_an_ordinary_one(self):
        self.write("store/rst_1", "env", "SHEAF_FORMAT=flat")
        self.succeeds("cp", "-r", "store", "copy")
        self.env["SHEAF_STORE"] = str(self.dir / "copy")
        del self.env["SHEAF_FORMAT"]
        self.assertEqual(self.write("copy/rst_1")[0], {"success"})


class Flat(Rig):
    folder_format = "flat"

    def test_a_static_pnetcdf_clobbers_and_opens_without_harming_the_checkpoint(self):
        self.env["SHEAF_FILES"] = "*.nc"
        client = self.compile("mpicc.openmpi", "pnetcdf_create.c", "-l:libpnetcdf.a")
        steps = ["noclobber", "noclobber", "clobber", "open"]
        statuses = self.job("openmpi", 2, client, "store/out.nc", *steps).split()
        self.assertEqual(statuses, ["NC_NOERR", "NC_EEXIST", "NC_NOERR", "NC_NOERR"])
        self.assertEqual(self.checkpoints(), {"out.nc": [1, 2]})
        self.sheaf("verify", "out.nc")

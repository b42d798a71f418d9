"""A model that asks the file system whether its restart exists never starts cold under SHEAF_FILES."""

import shutil

from rig import BUILD, Rig

LOOKS = ["access", "stat", "lstat", "fstatat", "statx", "faccessat", "open", "fopen"]


class Looks:
    """The model's working directory is not the store."""

    def setUp(self):
        super().setUp()
        self.compile("mpicc.mpich", "looks_first.c")
        self.env["SHEAF_FILES"] = "*.rst"
        self.path = self.dir / "store/run/ocean.rst"
        self.path.parent.mkdir(parents=True)

    def attempt(self, *words, path=None, ranks=2):
        """The steps that its ranks have printed, and what the layer has said."""
        job = self.launch("mpich", ranks, "./client", (path or self.path).relative_to(self.dir), *words)
        output, errors = job.communicate()
        return {int(line) for line in output.splitlines() if line.isdigit()}, errors

    def step(self, look="access"):
        steps, errors = self.attempt(look)
        self.assertEqual(len(steps), 1, errors)
        return steps.pop()

    def test_each_job_of_a_chain_goes_on_from_the_last(self):
        self.assertEqual([self.step(), self.step("early"), self.step("stat")], [100, 200, 300])

    def test_nothing_is_at_the_path_before_the_first_commit(self):
        self.assertEqual(self.attempt("access", "crash")[0], set())
        self.assertFalse(self.path.exists())
        self.assertEqual(self.step(), 100)

    def test_every_look_finds_a_checkpoint_that_has_nothing_at_its_path(self):
        """A crash just after the first commit leaves that, and so have earlier versions."""
        self.step()
        for count, look in enumerate(LOOKS, 2):
            self.path.unlink()
            self.assertEqual(self.step(look), 100 * count, look)

    def test_a_removed_file_starts_afresh(self):
        for remove in lambda: self.sheaf("rm", self.path), lambda: self.attempt("delete", ranks=1):
            self.assertEqual(self.step(), 100)
            remove()
            self.assertFalse(self.path.exists())

    def test_a_restart_that_is_staged_without_its_checkpoints_is_refused(self):
        self.step()
        for stage in "cp", "ln":
            staged = self.dir / "store" / stage / "ocean.rst"
            staged.parent.mkdir()
            self.succeeds(stage, "-a" if stage == "cp" else "-s", self.path, staged)
            steps, errors = self.attempt("access", path=staged)
            self.assertEqual(steps, set())
            self.assertIn(str(staged), errors)

    def test_a_users_file_at_the_path_is_left_alone(self):
        self.step()
        edited = self.path.read_bytes() + b"more"
        self.path.unlink()
        self.path.write_bytes(edited)
        self.assertEqual(self.attempt("access")[0], set())
        self.sheaf("rm", self.path)
        self.assertEqual(self.path.read_bytes(), edited)


class Signposts(Looks):
    def test_a_short_text_says_where_the_checkpoints_are_and_is_no_data(self):
        self.step()
        self.assertIn("ocean.rst.sheaf" if self.folder_format else "cluster.toml", self.path.read_text())
        _, errors = self.start(BUILD / "sheaf", "import", self.path, self.path).communicate()
        self.assertIn("has no data", errors)
        self.assertEqual(self.step(), 200)

    def test_a_job_that_has_missed_its_checkpoint_before_mpi_init_stops_once(self):
        self.step()
        self.path.unlink()
        steps, errors = self.attempt("early")
        self.assertEqual(steps, set())
        self.assertIn("before MPI_Init", errors)
        self.assertEqual(self.step("early"), 200)

    def test_a_checkpoint_is_found_where_no_text_can_be_put(self):
        self.step()
        self.path.unlink()
        self.path.symlink_to("nowhere")
        self.assertEqual(self.step("stat"), 200)


class FromAnotherRun:
    def test_a_restart_in_sheaf_from_is_found(self):
        self.step()
        shutil.move(self.store, self.dir / "theirs")
        self.path.parent.mkdir(parents=True)
        self.env["SHEAF_FROM"] = str(self.dir / "theirs")
        self.env.pop("SHEAF_FORMAT", None)
        self.assertEqual([self.step(), self.step()], [200, 300])


class OnServers(Signposts, Rig):
    pass


class InSegments(Signposts, FromAnotherRun, Rig):
    folder_format = "segments"

    def test_a_copy_of_the_folder_restarts(self):
        self.step()
        self.succeeds("cp", "-r", "store", "copy")
        self.env["SHEAF_STORE"] = str(self.dir / "copy")
        self.assertEqual(self.attempt("early", path=self.dir / "copy/run/ocean.rst")[0], {200})


class ByDefault(Looks, FromAnotherRun, Rig):
    folder_format = "flat"

    def setUp(self):
        super().setUp()
        del self.env["SHEAF_FORMAT"]

    def test_the_file_is_at_its_path(self):
        self.step()
        self.assertEqual(self.path.read_bytes(), (100).to_bytes(8, "little"))

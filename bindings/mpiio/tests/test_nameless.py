"""Jobs that have no name at first, since their name server is one that jobs share."""

from rig import TIMEOUT, Rig, library


class NamelessRig(Rig):
    def setUp(self):
        super().setUp()
        self.launcher = [*self.shared_name_server(), "-n", 2, "env", f"LD_PRELOAD={library('mpich')}"]
        self.client = self.compile("mpicc.mpich", "nameless.c", "-pthread")
        self.file = self.dir / "old"
        self.file.write_text("oooo")

    def errors_of(self, how, path):
        _, errors = self.start(*self.launcher, self.client, how, path).communicate(timeout=TIMEOUT)
        self.assertNotIn("not so", errors)
        return errors


class Paths(NamelessRig):
    has_paths = True

    def test_a_closed_write_is_not_lost_with_the_draft_of_a_later_open_by_all_ranks(self):
        self.assertIn("SHEAF_EVERY_RANK=1", self.errors_of("before", "old"))
        self.assertEqual(self.file.read_text(), "Habo")

    def test_nor_if_a_thread_has_opened_the_file_while_that_open_was_under_way(self):
        self.errors_of("meanwhile", "old")
        self.assertEqual(self.file.read_text(), "Habo")

    def test_files_are_protected_once_all_such_handles_are_closed(self):
        self.errors_of("closed", "old")
        drafts = self.dir.glob(f"sheaf-incomplete/old.{'?' * 16}")
        self.assertEqual((self.file.read_text(), [it.read_text() for it in drafts]), ("oooo", ["xxoo"]))


class Stored(NamelessRig):
    folder_format = "segments"

    def test_an_open_for_writing_is_refused_until_the_job_has_a_name(self):
        self.sheaf("import", "old", "state")
        self.assertIn("SHEAF_EVERY_RANK=1", self.errors_of("stored", "sheaf:state"))
        self.assertEqual(self.export("state").read_text(), "aboo")

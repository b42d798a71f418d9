"""Promise 12: a close that succeeds has committed all that was written through its handle."""

from rig import CLIENTS, TIMEOUT, Rig

SECOND_HANDLES = ["all", "half", "one"]


class Handles(Rig):
    def setUp(self):
        super().setUp()
        self.client = self.compile("mpicc.mpich", "handles.c")

    def kill_when_done(self, job):
        line = job.read_line()
        job.terminate()
        self.assertEqual(line, "done\n", job.communicate(timeout=TIMEOUT))

    def committed(self, name):
        """The job was killed, so its last close may be provisional, and is read by its number."""
        return self.export(name, "--checkpoint", self.checkpoints()[name][-1]).read_bytes()

    def leaves(self, how, expected, handles=SECOND_HANDLES):
        for ranks in handles:
            with self.subTest(ranks):
                self.kill_when_done(self.launch("mpich", 4, self.client, how, ranks, f"sheaf:{ranks}"))
                self.assertEqual(self.committed(ranks), expected)

    def run_with_a_rival(self, how, ranks):
        job = self.launch("mpich", 4, self.client, how, ranks, f"sheaf:{ranks}")
        self.assertEqual(job.read_line(), "written\n")
        self.sheaf("import", CLIENTS / "check.h", ranks)
        job.stdin.write("\n")
        job.stdin.flush()
        self.kill_when_done(job)

    def test_the_close_of_a_second_handle_commits(self):
        self.leaves("closed", b"abcd")

    def test_a_second_handle_works_after_the_first_is_closed(self):
        self.leaves("outlasts", b"abcdefgh")

    def test_the_first_handle_works_after_a_second_has_committed(self):
        self.leaves("goes-on", b"abcdefgh")

    def test_a_handle_that_rank_zero_never_closes_holds_nothing_back(self):
        self.leaves("header", b"headabcd", ["one"])

    def test_a_handle_that_has_written_nothing_commits_nothing(self):
        self.leaves("idle", b"abcd")

    def test_a_collective_write_that_failed_on_only_one_rank_is_not_committed(self):
        self.leaves("mistake", b"abcd", ["all"])

    def test_the_close_of_a_second_handle_fails_if_another_job_has_committed(self):
        for ranks in SECOND_HANDLES:
            with self.subTest(ranks):
                self.run_with_a_rival("late", ranks)
                self.assert_same_bytes(ranks, CLIENTS / "check.h")

    def test_a_new_handle_appends_to_what_another_open_has_committed(self):
        self.leaves("appends", b"abcdZZ", ["one"])

    def test_a_new_handle_shrinks_what_another_open_has_committed(self):
        self.leaves("shrinks", b"ab", ["one"])

    def test_a_close_fails_if_the_checkpoint_that_had_its_writes_is_removed(self):
        for ranks in SECOND_HANDLES:
            with self.subTest(ranks):
                self.kill_when_done(self.launch("mpich", 4, self.client, "removed", ranks, "sheaf:f"))
                # The job was killed, so its delete has only hidden the checkpoint that the first close made.
                self.assertEqual(self.checkpoints(), {"f": [1]})
                self.sheaf("rm", "f")

    def test_a_handle_that_can_never_commit_does_not_harm_later_opens(self):
        for ranks in SECOND_HANDLES:
            with self.subTest(ranks):
                self.run_with_a_rival("doomed", ranks)
                self.assertEqual(self.committed(ranks), b"abcdefgh")

    def test_one_rank_gets_no_second_handle_on_an_open_that_can_never_commit(self):
        self.run_with_a_rival("doomed-part", "one")
        self.assert_same_bytes("one", CLIENTS / "check.h")


class HandlesInFolder(Handles):
    folder_format = "segments"

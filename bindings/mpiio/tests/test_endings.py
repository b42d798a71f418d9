"""Files that are closed while the program exits, or never."""

from rig import MPIS, TIMEOUT, Rig

KEPT = "previous checkpoint"


class Endings(Rig):
    def end(self, mpi, client, how, text):
        """Runs a client that must succeed. Gives the file, and what Sheaf said on stderr."""
        job = self.launch(mpi, 4, "env", "SHEAF_LOG=warn", client, how, text)
        _, errors = job.communicate(timeout=TIMEOUT)
        self.assertEqual(job.returncode, 0, errors)
        said = [line for line in errors.splitlines() if "sheaf:" in line or "panicked" in line]
        return self.export("state").read_text(), said

    def commits(self, mpi, client, ways):
        for index, how in enumerate(ways):
            with self.subTest(mpi=mpi, how=how):
                text = f"{mpi[:3]}{index}"
                self.assertEqual(self.end(mpi, client, how, text), (text, []))

    def keeps_the_previous_checkpoint(self, mpi, client, ways):
        for how in ways:
            with self.subTest(mpi=mpi, how=how):
                before = self.export("state").read_text(), self.checkpoints()
                found, said = self.end(mpi, client, how, "lost")
                self.assertEqual((found, self.checkpoints()), before)
                self.assertEqual(len(said), 1, said)
                self.assertRegex(said[0], f"state.*MPI_Finalize.*{KEPT}")

    def test_closing_while_the_program_exits_commits(self):
        for mpi in MPIS:
            client = self.compile(f"mpicc.{mpi}", "endings.c")
            self.commits(mpi, client, ["atexit", "atexit-reopen", "destructor", "attribute"])

    def test_finalizing_commits_only_what_was_all_synced(self):
        for mpi in MPIS:
            client = self.compile(f"mpicc.{mpi}", "endings.c")
            self.commits(mpi, client, ["synced", "atexit-finalize", "late-close"])
            unsynced = ["unsynced-alone", "unsynced-together", "unsynced-size"]
            self.keeps_the_previous_checkpoint(mpi, client, unsynced)

    def test_finalizing_in_fortran(self):
        for module, handle in [("mpi", "integer"), ("mpi_f08", "type(MPI_File)")]:
            for mpi in MPIS:
                flags = ["-cpp", f"-DMPI_MODULE={module}", f"-DFILE_HANDLE={handle}"]
                client = self.compile(f"mpifort.{mpi}", "unclosed.f90", *flags)
                self.commits(mpi, client, ["synced"])
                self.keeps_the_previous_checkpoint(mpi, client, ["unsynced"])

    def test_finalizing_does_not_commit_a_file_that_was_only_clobbered(self):
        client = self.compile("mpicc.openmpi", "pnetcdf_create.c", "-lpnetcdf")
        job = self.launch("openmpi", 2, client, "sheaf:out.nc", "clobber", "leave-open")
        self.assertIn(KEPT, job.communicate(timeout=TIMEOUT)[1])
        self.assertEqual(self.checkpoints(), {"out.nc": [1]})


class OrdinaryEndings(Rig):
    has_paths = True

    def finalizing_leaves(self, **expected):
        """Each keyword is a way for unclosed.c to end, and gives what must be in the file then."""
        for mpi in MPIS:
            client = self.compile(f"mpicc.{mpi}", "unclosed.c")
            for how, contents in expected.items():
                file = self.dir / f"{how}-{mpi}"
                file.write_text("oooo")
                self.job(mpi, 4, client, how.replace("_", "-"), file)
                self.assertEqual(file.read_text(), contents, file.name)

    def test_finalizing_commits_a_file_that_every_rank_has_synced(self):
        self.finalizing_leaves(all_synced="abcd")

    def test_finalizing_keeps_the_previous_file_if_any_change_was_not_synced(self):
        self.finalizing_leaves(last_unsynced="oooo", unsynced_after_header="oooo")

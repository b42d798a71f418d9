"""Promise 12 for stored files: a close that succeeds has committed its writes, and no dead job's."""

import sys

from rig import MPIS, TIMEOUT, Rig, library


class Closes(Rig):
    def build(self, mpi):
        self.mpi = mpi
        self.compile(f"mpicc.{mpi}", "closes.c")

    def write(self, ranks, name, how, letter, offset):
        self.job(self.mpi, ranks, "./client", f"sheaf:{name}", how, letter, offset)

    def die(self, moment, ranks, name, how, letter, offset):
        command = ["env", f"DIE={moment}", "./client", f"sheaf:{name}", how, letter, offset]
        job = self.launch(self.mpi, ranks, *command)
        _, errors = job.communicate(timeout=TIMEOUT)
        self.assertNotEqual(job.returncode, 0)
        self.assertNotIn("not so", errors)

    def contents(self, name):
        return self.export(name).read_bytes()

    def test_a_program_that_is_run_again_in_one_batch_script(self):
        self.env.update(SLURM_JOB_ID="77", SLURM_PROCID="0", SLURM_NTASKS="1")
        self.env.update(OMPI_ALLOW_RUN_AS_ROOT="1", OMPI_ALLOW_RUN_AS_ROOT_CONFIRM="1")
        for mpi in MPIS:
            self.build(mpi)
            model = f"env LD_PRELOAD={library(mpi)} ./client sheaf:{mpi} together"
            self.succeeds("sh", "-c", f"DIE=synced {model} a 0 || {model} b 1")
            self.assertEqual(self.contents(mpi), b"\0b")

    def test_a_launch_that_follows_a_killed_one_on_the_same_port(self):
        self.build("mpich")
        # Each class has ports of its own, since they run side by side. They are below those of `sheaf up`.
        first = 9700 + 10 * [None, "segments", "flat"].index(self.folder_format)
        self.env["MPIEXEC_PORT_RANGE"] = f"{first}:{first + 9}"
        for how in ["together", "apart"]:
            self.die("synced", 2, how, how, "a", 0)
            self.write(2, how, how, "b", 2)
            self.assertEqual(self.contents(how), b"\0\0bb")

    def test_a_handle_that_is_never_closed_does_not_hold_back_the_others(self):
        for mpi in MPIS:
            self.build(mpi)
            self.die("closed", 4, mpi, "header", "a", 1)
            self.assertEqual(self.contents(mpi)[1:], b"aaaa")

    def test_the_first_close_of_separate_opens_has_committed(self):
        for mpi in MPIS:
            self.build(mpi)
            self.die("closed", 4, mpi, "apart", "a", 0)
            self.assertEqual(self.contents(mpi), b"a")

    def test_the_closes_of_separate_opens_count_once_for_keep(self):
        self.build("openmpi")
        for how in ["apart", "at-once"]:
            # A provisional close that comes after the commit of its bytes commits how far the save has got.
            self.env["SHEAF_UPDATES"] = "at-once"
            self.write(4, how, "together", "a", 0)
            self.write(4, how, how, "b", 2)
            self.assertEqual(self.contents(how), b"aabbbb")
        self.assertEqual(self.checkpoints(), {"apart": [1, 5], "at-once": [1, 2]})

    def test_provisional_closes_at_one_moment_count_once_for_keep(self):
        self.build("openmpi")
        self.write(4, "f", "together", "a", 0)
        self.write(4, "f", "at-once", "b", 2)
        self.assertEqual(self.contents("f"), b"aabbbb")
        # Each of the four closes may use up a number.
        self.assertIn(self.checkpoints()["f"], [[1, last] for last in range(2, 6)])

    def finalizing_leaves(self, how, expected, runs=1):
        (self.dir / "old").write_bytes(b"oooo")
        for mpi in MPIS:
            client = self.compile(f"mpicc.{mpi}", "unclosed.c")
            for run in range(runs):
                name = f"{how}-{mpi}-{run}"
                self.sheaf("import", "old", name)
                self.job(mpi, 4, client, how, f"sheaf:{name}")
                self.assertEqual(self.contents(name), expected, name)

    # A process ends its opens in a random order, so these two run several times.
    def test_a_sync_counts_for_a_header_that_was_written_through_an_earlier_handle(self):
        self.finalizing_leaves("synced-after-header", b"abcdH", runs=3)

    def test_a_synced_header_does_not_commit_what_another_open_has_not_synced(self):
        self.finalizing_leaves("unsynced-after-header", b"oooo", runs=3)

    def test_finalizing_commits_separate_opens_only_if_all_have_synced(self):
        self.finalizing_leaves("all-synced", b"abcd")
        self.finalizing_leaves("last-unsynced", b"oooo")

    def test_finalizing_with_an_unsynced_open_does_not_fail_the_closes_of_other_ranks(self):
        self.finalizing_leaves("closed-late", b"obcd")

    def test_a_rank_that_waits_in_finalize_goes_on_sending_what_it_has_buffered(self):
        script = """if True:
            from mpi4py import MPI
            world, message = MPI.COMM_WORLD, bytearray(256 << 20)
            file = MPI.File.Open(MPI.COMM_SELF, "sheaf:state", MPI.MODE_CREATE | MPI.MODE_RDWR)
            file.Write_at(world.rank, b"a"), file.Sync(), world.Barrier()
            if world.rank == 0:
                MPI.Attach_buffer(bytearray(len(message) + 4096)), world.Bsend(message, 1)
            else:
                world.Recv(message, 0), file.Close()
            MPI.Finalize()"""
        self.job("openmpi", 2, sys.executable, "-c", script)
        self.assertEqual(self.export("state").read_text(), "aa")


class SegmentsCloses(Closes):
    folder_format = "segments"


class FlatCloses(Closes):
    folder_format = "flat"

"""Files at ordinary paths, with SHEAF_PATHS and neither a cluster nor a store."""

import os
import signal
import sys
import time

from rig import MPIS, Rig, library

MIB = 1 << 20


class PathRig(Rig):
    has_paths = True

    def leftovers(self):
        return sorted(path.name for path in self.dir.rglob(".sheaf*"))


class Clients(PathRig):
    def both_ways(self, mpi, client, name):
        native = self.job(mpi, 4, client, f"native-{name}", preload=False)
        self.assertEqual(self.job(mpi, 4, client, name), native)
        self.assertEqual(self.leftovers(), [])

    def test_every_datatype_constructor(self):
        for mpi in MPIS:
            self.both_ways(mpi, self.compile(f"mpicc.{mpi}", "types.c"), mpi)
            self.succeeds("cmp", mpi, f"native-{mpi}")

    def test_hdf5(self):
        for mpi in MPIS:
            self.both_ways(mpi, self.compile(f"h5pcc.{mpi}", "hdf5.c", "-shlib"), mpi)
            self.succeeds("h5diff", mpi, f"native-{mpi}")

    def test_pnetcdf_linked_in_either_way(self):
        for library in ["-lpnetcdf", "-l:libpnetcdf.a"]:
            self.both_ways("openmpi", self.compile("mpicc.openmpi", "pnetcdf.c", library), "ocean.nc")
            self.succeeds("cmp", "ocean.nc", "native-ocean.nc")
            self.succeeds("rm", "ocean.nc", "native-ocean.nc")

    def test_pnetcdf_does_not_clobber_unless_it_is_asked_to(self):
        for library in ["-lpnetcdf", "-l:libpnetcdf.a"]:
            client = self.compile("mpicc.openmpi", "pnetcdf_create.c", library)
            steps = ["noclobber", "noclobber", "clobber", "delete", "abort", "delete"]
            statuses = ["NC_NOERR", "NC_EEXIST", "NC_NOERR", "NC_NOERR", "NC_NOERR", "NC_ENOENT"]
            self.assertEqual(self.job("openmpi", 1, client, "out", *steps).split(), statuses)
            (self.dir / "long").write_bytes(b"x" * MIB)
            self.job("openmpi", 2, client, "long", "clobber")
            self.assertLess((self.dir / "long").stat().st_size, 4096)

    def test_several_handles_on_one_file(self):
        for mpi in MPIS:
            self.job(mpi, 4, self.compile(f"mpicc.{mpi}", "path_handles.c"))
            self.assertEqual(self.leftovers(), [])
            self.succeeds("rm", "each", "last", "seen")

    def test_an_open_that_fails_does_not_drop_what_another_has_closed(self):
        self.job("mpich", 2, self.compile("mpicc.mpich", "failed_open.c", "-rdynamic"))
        self.assertEqual(((self.dir / "file").read_text(), self.leftovers()), ("kept", []))

    def test_a_read_past_the_end_leaves_no_stale_pages(self):
        """Only a file system with a client for each rank can fail this."""
        script = """if True:
            from mpi4py import MPI
            world, new = MPI.COMM_WORLD, b"n" * (6 << 20)
            for name in "abcd":
                file = MPI.File.Open(world, name, MPI.MODE_RDWR | MPI.MODE_CREATE)
                file.Write_at_all(world.rank * (5 << 20), b"o" * (5 << 20)), file.Close()
                file = MPI.File.Open(world, name, MPI.MODE_RDWR)
                file.Get_size(), world.Barrier()
                file.Set_size(177)
                file.Write_at(373825, b"x" * 9 * (world.rank == 0)), world.Barrier()
                file.Read_at(3452 + (world.rank + 2) % 4 * 1500000, bytearray(1500000)), world.Barrier()
                file.Write_at_all(world.rank % 3 * (2 << 20), new[: (2 << 20) * (world.rank != 0)])
                file.Close()
                if open(name, "rb").read() != new:
                    world.Abort(1)"""
        self.job("openmpi", 4, sys.executable, "-c", script)

    def test_random_calls_match_an_image_in_memory(self):
        if self.mounts:
            # CephFS takes several milliseconds for each piece that has a gap after it.
            self.env["MOST_PIECES"] = "100"
        for seed, mpi in enumerate(MPIS, 1):
            self.job(mpi, 4, self.compile(f"mpicc.{mpi}", "path_model.c", "-O2"), seed, 150, "model")
            self.succeeds("rm", "model")


class Writers(PathRig):
    def setUp(self):
        super().setUp()
        self.client, self.file = self.compile("mpicc.mpich", "path_writer.c"), self.dir / "state"

    def write(self, path, letter, start, length, *before):
        return set(self.job("mpich", 2, *before, self.client, path, letter, start, length).split())

    def begin(self, path, letter, start, length):
        """Has a job write, and wait before it closes. Gives it, and rank 0's process."""
        job = self.launch("mpich", 2, "env", "WAIT=1", self.client, path, letter, start, length)
        return job, int(job.stdout.readline())

    def close(self, job):
        job.stdin.write("\n")
        return set(self.finish(job).split())

    def crash(self, path):
        job, victim = self.begin(path, "x", 0, MIB)
        os.kill(victim, signal.SIGKILL)
        job.wait()

    def age(self, seconds=3600):
        """Makes all drafts look as if they had been silent for so long."""
        for hidden in self.dir.glob(".sheaf*"):
            for path in [hidden, *hidden.rglob("*")]:
                os.utime(path, (time.time() - seconds,) * 2, follow_symlinks=False)


class Promises(Writers):
    def test_what_other_programs_did_is_taken_as_found(self):
        self.file.write_text("serial")
        self.write("state", "a", 2, 2)
        self.assertEqual(self.file.read_text(), "seaaal")
        with self.file.open("a") as file:
            file.write(" again")
        self.write("state", "b", 0, 2)
        self.file.rename(self.dir / "moved")
        self.write("state", "c", 0, 2)
        self.write("moved", "d", 4, 2)
        self.assertEqual((self.dir / "moved").read_text(), "bbaadd again")
        self.assertEqual((self.file.read_text(), self.file.stat().st_nlink), ("cc", 1))
        self.assertEqual(self.leftovers(), [])

    def test_a_reader_keeps_the_version_that_it_opened(self):
        self.file.write_text("before")
        with self.file.open() as reader:
            job, _ = self.begin("state", "a", 0, 4)
            self.assertEqual(self.file.read_text(), "before")
            self.assertEqual(self.close(job), {"success"})
            self.assertEqual((reader.read(), self.file.read_text()), ("before", "aaaare"))

    def test_of_two_jobs_the_second_to_close_fails(self):
        for _ in ["there is no file yet", "there is one"]:
            (first, _), (second, _) = self.begin("state", "a", 0, 4), self.begin("state", "b", 0, 2)
            self.assertEqual((self.close(second), self.close(first)), ({"success"}, {"in-use"}))
            self.assertEqual((self.file.read_text(), self.leftovers()), ("bb", []))

    def test_a_file_that_another_program_put_there_meanwhile_is_kept(self):
        self.file.write_text("before")
        job, _ = self.begin("state", "a", 0, 2)
        (self.dir / "other").write_text("newer")
        (self.dir / "other").rename(self.file)
        self.assertEqual((self.close(job), self.file.read_text()), ({"in-use"}, "newer"))

    def test_a_file_that_another_program_rewrote_in_place_is_not_mixed_with_the_draft(self):
        for newer in ["a longer one", "latest"]:
            self.file.write_text("before")
            os.utime(self.file, (1, 1))
            job, _ = self.begin("state", "a", 0, 2)
            self.file.write_text(newer)
            self.assertEqual((self.close(job), self.file.read_text()), ({"in-use"}, newer))

    def test_a_file_that_was_renamed_meanwhile_is_made_again(self):
        self.file.write_text("before")
        job, _ = self.begin("state", "a", 0, 2)
        self.file.rename(self.dir / "backup")
        self.assertEqual((self.close(job), self.file.read_text()), ({"success"}, "aafore"))
        self.assertEqual((self.dir / "backup").read_text(), "before")

    def test_links_permissions_and_attributes_are_kept(self):
        (self.dir / "real").mkdir()
        self.file.symlink_to("real/state")
        self.write("state", "a", 0, 2, "sh", "-c", 'umask 027; exec "$@"', "sh")
        self.assertEqual(self.file.stat().st_mode & 0o777, 0o640)
        self.file.chmod(0o604)
        os.setxattr(self.file, "user.project", b"ocean")
        self.write("real/../state", "b", 2, 2)
        self.assertTrue(self.file.is_symlink())
        self.assertEqual((self.file.read_text(), self.file.stat().st_mode & 0o777), ("aabb", 0o604))
        self.assertEqual(os.getxattr(self.file, "user.project"), b"ocean")

    def test_a_file_that_may_not_be_written_is_not_replaced(self):
        if self.mounts:
            self.skipTest("ceph-fuse lets root write any file")
        self.file.write_text("before")
        self.file.chmod(0o444)
        unprivileged = ["setpriv", "--bounding-set=-dac_override"] if os.getuid() == 0 else []
        self.assertEqual(self.write("state", "a", 0, 2, *unprivileged), {"access"})
        self.assertEqual(self.file.read_text(), "before")

    def test_holes_stay_holes(self):
        if self.mounts:
            self.skipTest("ceph-fuse does not say where holes are")
        self.write("state", "a", 1 << 40, 2)
        self.write("state", "b", 1 << 39, 2)
        self.assertEqual(self.file.stat().st_size, (1 << 40) + 2)
        self.assertLess(self.file.stat().st_blocks * 512, MIB)

    def test_a_close_without_descriptors_fails_and_leaves_the_file(self):
        self.file.write_text("before")
        script = """if True:
            import resource
            from mpi4py import MPI
            file = MPI.File.Open(MPI.COMM_SELF, "state", MPI.MODE_RDWR)
            file.Write_at(0, b"newest")
            limits = resource.getrlimit(resource.RLIMIT_NOFILE)
            resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
            try:
                file.Close()
            except MPI.Exception:
                print("failed")
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)"""
        printed = self.job("openmpi", 1, sys.executable, "-c", script)
        self.assertEqual((printed, self.file.read_text()), ("failed\n", "before"))

    def test_a_dead_jobs_draft_goes_with_the_next_close_or_with_age(self):
        self.crash("state")
        self.crash("never-again")
        live, _ = self.begin("live", "a", 0, 2)
        self.write("state", "b", 0, 2)
        self.assertEqual((self.file.read_text(), len(self.leftovers())), ("bb", 2))
        self.assertEqual(self.close(live), {"success"})
        self.age()
        self.write("state", "c", 0, 2)
        self.assertEqual(self.leftovers(), [])
        self.assertFalse((self.dir / "never-again").exists())

    def test_a_job_that_was_taken_for_dead_commits_nothing(self):
        self.file.write_text("before")
        job, owner = self.begin("state", "a", 0, 2)
        os.kill(owner, signal.SIGSTOP)
        self.age()
        self.write("other", "b", 0, 2)
        os.kill(owner, signal.SIGCONT)
        self.assertEqual((self.close(job), self.file.read_text()), ({"other"}, "before"))

    def test_a_job_does_not_join_the_draft_of_a_dead_one_with_its_name(self):
        self.env["SHEAF_JOB"] = "again"
        dead = self.start("env", "WAIT=1", *self.alone("state", "x", 0, 4))
        os.kill(int(dead.stdout.readline()), signal.SIGKILL)
        dead.wait()
        self.succeeds(*self.alone("state", "b", 0, 2))
        self.assertEqual((self.file.read_text(), self.leftovers()), ("bb", []))

    def alone(self, *arguments):
        """A job of one rank, which no launcher names."""
        return ["env", f"LD_PRELOAD={library('mpich')}", self.client, *arguments]

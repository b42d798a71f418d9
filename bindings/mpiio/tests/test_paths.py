"""Files at ordinary paths, with SHEAF_PATHS and neither a cluster nor a store."""

import os
import signal
import struct
import sys
import tempfile
from array import array

from rig import BUILD, CLIENTS, LAUNCH, MPIS, TIMEOUT, Rig, library

MIB = 1 << 20
# A name that is too long for a draft, to which MPI adds, and short enough for a copy.
NO_ROOM_FOR_A_DRAFT = "n" * 210


class PathRig(Rig):
    has_paths = True

    def leftovers(self, *marked):
        """All that the layer has left, its directories included. The `marked` files have had a close that was not clean, so they
        may have a mark, and what its settled doubt has kept."""
        tops = list(self.dir.rglob("sheaf-incomplete"))
        left = {path for top in tops for path in [top, *top.rglob("*")]}
        for mark in [it for name in marked for it in self.dir.rglob(f"sheaf-incomplete/.{name}/*.marked")]:
            notes, top = mark.parent, mark.parent.parent
            left -= {top, notes, mark, mark.with_suffix(".whole"), mark.with_suffix(".likely")}
            left -= {top / f"{notes.name[1:]}.{mark.stem}.{kind}" for kind in ("older", "likely")}
        return sorted(map(str, left))

    def drafts(self, name="state"):
        return sorted(self.dir.glob(f"sheaf-incomplete/{name}.{'?' * 16}"))

    def said(self, job):
        """What a job that must succeed prints, and the layer's lines on standard error."""
        output, errors = job.communicate(timeout=TIMEOUT)
        self.assertEqual(job.returncode, 0, errors)
        return set(output.split()), [it for it in errors.splitlines() if it.startswith("sheaf:")]


class Clients(PathRig):
    def both_ways(self, mpi, client, name, marked=()):
        """The file is among the `marked` if the client opens it again, and changes a part."""
        native = self.job(mpi, 4, client, f"native-{name}", preload=False)
        self.assertEqual(self.job(mpi, 4, client, name), native)
        self.assertEqual(self.leftovers(*marked), [])

    def test_every_datatype_constructor(self):
        for mpi in MPIS:
            self.both_ways(mpi, self.compile(f"mpicc.{mpi}", "types.c"), mpi)
            self.succeeds("cmp", mpi, f"native-{mpi}")

    def test_hdf5(self):
        for mpi in MPIS:
            self.both_ways(mpi, self.compile(f"h5pcc.{mpi}", "hdf5.c", "-shlib"), mpi, marked=MPIS)
            self.succeeds("h5diff", mpi, f"native-{mpi}")

    def test_pnetcdf_linked_in_either_way(self):
        for library in ["-lpnetcdf", "-l:libpnetcdf.a"]:
            self.both_ways("openmpi", self.compile("mpicc.openmpi", "pnetcdf.c", library), "ocean.nc", marked=["ocean.nc"])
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
            self.assertEqual(self.leftovers("each", "last", "seen", "kept", "header"), [])
            self.succeeds("rm", "each", "last", "seen", "kept", "header", "deferred")

    def test_each_kind_of_call_can_be_the_first_on_a_file_that_exists(self):
        for mpi in MPIS:
            self.job(mpi, 4, self.compile(f"mpicc.{mpi}", "first_access.c"))
            self.assertEqual(self.leftovers("first"), [])

    def test_nonblocking_calls_of_tiny_pieces_by_five_ranks(self):
        if self.mounts:
            self.skipTest("OMPIO makes a request for each piece, and MPICH's own takes minutes")
        for mpi in MPIS:
            self.job(mpi, 5, self.compile(f"mpicc.{mpi}", "columns.c"), mpi, 300000)
            self.assertTrue((self.dir / mpi).read_bytes() == array("q", range(1500000)).tobytes())

    def test_the_rarer_calls_in_fortran(self):
        """MPICH fails this by itself."""
        self.job("openmpi", 4, self.compile("mpifort.openmpi", "rules.f90"), "with-")
        self.assertEqual((self.dir / "with-fortran").read_bytes(), struct.pack(">4i", *range(4)))

    def test_threads_that_open_at_once_and_more_files_than_half_of_mpichs_communicators(self):
        self.job("openmpi", 2, self.compile("mpicc.openmpi", "many_opens.c", "-pthread"), "threads")
        if not self.mounts:
            self.job("mpich", 2, self.compile("mpicc.mpich", "many_opens.c", "-pthread"), "files")
        # The eight threads' closes write nothing.
        self.assertEqual(self.leftovers("file-[0-7]"), [])

    def test_writing_files_that_have_no_communicator_of_their_own(self):
        self.job("mpich", 2, self.compile("mpicc.mpich", "many_opens.c", "-pthread"), "writes")
        self.assertEqual(([it.read_text() for it in self.dir.glob("file-*")], self.leftovers()), (["ab"] * 96, []))

    def test_a_write_that_finds_no_room_is_never_committed_whatever_mpi_reports(self):
        for mpi in MPIS:
            client = self.compile(f"mpicc.{mpi}", "no_room.c")
            # OMPIO crashes by itself when a nonblocking write fails.
            for how in ["alone", "together"] + ["nonblocking"] * (mpi == "mpich"):
                (self.dir / "state").write_text("before")
                self.assertEqual(self.job(mpi, 1, client, how), "the close failed\n", (mpi, how))
                self.assertEqual((self.dir / "state").read_text(), "before")

    def test_fortran(self):
        for mpi in MPIS:
            self.both_ways(mpi, self.compile(f"mpifort.{mpi}", "field.f90"), mpi)
            self.succeeds("cmp", mpi, f"native-{mpi}")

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
        # On CephFS, Open MPI fails this without the layer. OMPIO takes many minutes, with a request
        # for each of a call's 50,000 pieces, and its ROMIO aborts.
        for seed, mpi in enumerate(["mpich"] * 2 if self.mounts else MPIS, 1):
            self.job(mpi, 4, self.compile(f"mpicc.{mpi}", "path_model.c", "-O2"), seed, 150, "model")
            self.succeeds("rm", "model")


class Writers(PathRig):
    def setUp(self):
        super().setUp()
        self.client, self.file = self.compile("mpicc.mpich", "path_writer.c"), self.dir / "state"

    def write(self, path, letter, start, length, *before):
        return set(self.job("mpich", 2, *before, self.client, path, letter, start, length).split())

    def begin(self, path, letter, start, length, *settings):
        """Has a job write, and wait before it closes. Gives it, and rank 0's process."""
        writer = [self.client, path, letter, start, length]
        job = self.launch("mpich", 2, "env", "WAIT=1", *settings, *writer)
        return job, int(job.read_line())

    def close(self, job):
        job.stdin.write("\n")
        return set(self.finish(job).split())

    def crash(self, path, *settings, how=signal.SIGKILL):
        job, victim = self.begin(path, "x", 0, MIB, *settings)
        os.kill(victim, how)
        job.wait()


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
        self.assertEqual(self.leftovers("state", "moved"), [])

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

    def test_the_owner_and_the_group_are_kept(self):
        if os.getuid() != 0:
            self.skipTest("only root can give a file away")
        self.file.write_text("before")
        os.chown(self.file, 1234, 5678)
        self.assertEqual(self.write("state", "a", 0, 2), {"success"})
        found = self.file.stat()
        self.assertEqual((self.file.read_text(), found.st_uid, found.st_gid), ("aafore", 1234, 5678))

    def test_a_file_that_may_not_be_written_is_not_replaced(self):
        if self.mounts:
            self.skipTest("ceph-fuse lets root write any file")
        self.file.write_text("before")
        self.file.chmod(0o444)
        unprivileged = ["setpriv", "--bounding-set=-dac_override"] if os.getuid() == 0 else []
        self.assertEqual(self.write("state", "a", 0, 2, *unprivileged), {"access"})
        self.assertEqual(self.file.read_text(), "before")

    def test_a_short_write_that_mpi_carries_on_is_no_failure(self):
        local = self.enterContext(tempfile.TemporaryDirectory(dir=BUILD))
        self.succeeds("cc", "-shared", "-fPIC", CLIENTS / "short_writes.c", "-o", f"{local}/short.so")
        preload = f"LD_PRELOAD={library('mpich')}:{local}/short.so"
        self.assertEqual(self.write("state", "a", 0, 50000, "env", preload), {"success"})
        self.assertEqual(self.file.read_text(), "a" * 50000)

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

    def test_a_fatal_error_handler_ends_the_job_even_without_descriptors(self):
        script = """if True:
            import os, resource
            from mpi4py import MPI
            file = MPI.File.Open(MPI.COMM_SELF, "state", MPI.MODE_RDWR | MPI.MODE_CREATE)
            file.Write_at(0, b"newest")
            file.Set_errhandler(MPI.ERRORS_ARE_FATAL)
            resource.setrlimit(resource.RLIMIT_NOFILE, (0, 0))
            try:
                file.Close()
            finally:
                os.write(1, b"it went on")"""
        output, errors = self.launch("openmpi", 1, sys.executable, "-c", script).communicate(timeout=TIMEOUT)
        self.assertIn("cannot commit", errors)
        self.assertNotIn("it went on", output)

    def test_other_hard_links_see_the_new_bytes_as_they_would_without_sheaf(self):
        self.file.write_text("before")
        os.link(self.file, self.dir / "twin")
        job, _ = self.begin("state", "a", 0, 2)
        self.assertEqual([copy.read_text() for copy in self.dir.glob("sheaf-incomplete/state.*.previous")], ["before"])
        self.assertEqual(self.close(job), {"success"})
        self.assertEqual((self.file.read_text(), self.leftovers("state")), ("aafore", []))
        self.assertTrue(self.file.samefile(self.dir / "twin"))

    def test_removing_empty_directories_does_not_disturb_an_open_file(self):
        job, _ = self.begin("state", "a", 0, 2)
        self.succeeds("find", ".", "-type", "d", "-empty", "-delete")
        self.assertEqual((self.close(job), self.file.read_text()), ({"success"}, "aa"))

    def test_a_close_fails_if_the_user_has_removed_the_draft(self):
        self.file.write_text("before")
        job, _ = self.begin("state", "a", 0, 2)
        self.succeeds("rm", "-r", "sheaf-incomplete")
        self.assertEqual((self.close(job), self.file.read_text()), ({"in-use"}, "before"))

    def test_an_access_control_list_gives_the_owning_group_no_more_than_it_had(self):
        if self.mounts:
            self.skipTest("ceph-fuse has no access control lists")
        # The owner and user 1234 may write. The group may only look, although the mask is rwx.
        entries = [(1, 7, -1), (2, 7, 1234), (4, 5, -1), (16, 7, -1), (32, 0, -1)]
        acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
        self.file.write_text("before")
        for path in [self.dir, self.file]:
            os.setxattr(path, "system.posix_acl_access", acl)
        job, _ = self.begin("state", "a", 0, 2)
        for path in [*self.drafts(), self.dir / "sheaf-incomplete", self.dir / "sheaf-incomplete/.state"]:
            self.assertEqual(os.getxattr(path, "system.posix_acl_access"), acl, path)
        self.assertEqual(self.close(job), {"success"})
        self.assertEqual(os.getxattr(self.file, "system.posix_acl_access"), acl)


class DeadJobs(Writers):
    def next_job(self):
        return self.said(self.launch("mpich", 2, "env", "SHEAF_UPDATES=state", self.client, "state", "b", 0, 2))

    def test_what_was_synced_stays_in_sight_until_the_user_removes_it(self):
        for how, settings in [(signal.SIGKILL, []), (signal.SIGTERM, ["APART=1"])]:
            self.file.write_text("before")
            self.crash("state", "SYNC=1", *settings, how=how)
            (draft,) = self.drafts()
            self.assertEqual(self.file.read_text(), "before")
            for _ in range(2):
                outcomes, said = self.next_job()
                self.assertEqual((outcomes, self.file.read_text()), ({"success"}, "bbfore"))
                self.assertEqual(len([line for line in said if draft.name in line]), 1, said)
                self.assertTrue(draft.read_bytes() == b"x" * MIB)
            draft.unlink()
            self.assertEqual(self.next_job()[1], ["sheaf: 1 file committed, 0 left to MPI"])
            self.assertEqual(self.leftovers(), [])

    def test_what_was_never_synced_is_named_and_goes_with_the_next_commit(self):
        self.crash("state")
        self.crash("another")
        (draft,) = self.drafts()
        self.assertIn(draft.name, self.next_job()[1][0])
        self.assertEqual((self.file.read_text(), self.drafts()), ("bb", []))
        self.assertEqual(len(self.drafts("another")), 1)

    def test_a_second_try_in_one_batch_script_commits_only_its_own_bytes(self):
        self.env.update(SHEAF_JOB="again", SLURM_JOB_ID="7", SLURM_PROCID="0", SLURM_NTASKS="1")
        alone = ["env", f"LD_PRELOAD={library('mpich')}", self.client, "state"]
        dead = self.start("env", "WAIT=1", "SYNC=1", *alone, "x", 0, 4)
        os.kill(int(dead.read_line()), signal.SIGKILL)
        dead.wait()
        self.assertEqual(self.succeeds(*alone, "b", 0, 2), "success\n")
        self.assertEqual(self.file.read_text(), "bb")

    def test_launches_that_look_alike_share_nothing_even_while_both_live(self):
        self.env.update(SHEAF_JOB="again", MPIEXEC_PORT_RANGE="15000:15100")
        first, _ = self.begin("state", "x", 0, 8, "APART=1", "SYNC=1")
        self.assertEqual(self.write("state", "b", 0, 2, "env", "APART=1"), {"success"})
        self.assertEqual(self.file.read_text(), "bb")
        self.assertNotIn("success", self.close(first))
        self.assertEqual((self.file.read_text(), self.drafts()[0].read_text()), ("bb", "x" * 8))


class Settings(Writers):
    def lines(self, *settings, path="state"):
        job = self.launch("mpich", 2, "env", *settings, self.client, path, "a", 0, 2)
        outcomes, said = self.said(job)
        self.assertEqual((outcomes, (self.dir / path).read_text()), ({"success"}, "aa"))
        return said

    def test_a_pattern_chooses_the_files_and_one_line_counts_them(self):
        pattern = "SHEAF_PATHS=rst_*"
        self.assertEqual(self.lines(pattern, path="rst_1"), ["sheaf: 1 file committed, 0 left to MPI"])
        (line,) = self.lines(pattern, path="history")
        self.assertRegex(line, "^sheaf: no file matched .*; 1 left to MPI$")
        self.assertEqual(self.lines(pattern, "SHEAF_LOG=error"), [])
        (line,) = self.lines("APART=1")
        self.assertRegex(line, "^sheaf: as rank [01] saw it, ")
        counts = self.lines("APART=1", "SHEAF_EVERY_RANK=1")
        self.assertEqual(counts, ["sheaf: 1 file committed, 0 left to MPI"])

    def test_ranks_follow_the_first_if_the_setting_reaches_only_some(self):
        for lacking, counted in [(1, "1 file committed"), (0, "no file matched")]:
            unset = f'[ $PMI_RANK = {lacking} ] && unset SHEAF_PATHS; exec "$@"'
            (line,) = self.lines("sh", "-c", unset, "sh")
            self.assertIn(counted, line)

    def test_a_rank_without_the_setting_follows_a_file_that_it_has_open(self):
        script = """if True:
            from mpi4py import MPI
            world = MPI.COMM_WORLD
            shared = MPI.File.Open(world, "state", MPI.MODE_RDWR)
            shared.Set_size(0)
            own = MPI.File.Open(MPI.COMM_SELF, "state", MPI.MODE_RDWR)
            own.Write_at(world.rank, b"n"), own.Close(), shared.Close()"""
        self.file.write_text("before")
        unset = '[ $OMPI_COMM_WORLD_RANK = 1 ] && unset SHEAF_PATHS; exec "$@"'
        self.job("openmpi", 2, "sh", "-c", unset, "sh", sys.executable, "-c", script)
        self.assertEqual(self.file.read_text(), "nn")

    def test_a_file_that_can_have_no_draft_is_left_to_mpi_with_one_notice(self):
        notice, counts = self.lines(path=NO_ROOM_FOR_A_DRAFT)
        self.assertIn(f"{NO_ROOM_FOR_A_DRAFT} is left to MPI", notice)
        self.assertEqual(counts, "sheaf: 0 files committed, 1 left to MPI")
        self.assertIn("is left to MPI", self.lines(path="n" * 228)[0])

    def test_a_file_that_can_have_no_copy_either_is_refused(self):
        def check_refusal(path):
            outcomes, said = self.said(self.launch("mpich", 2, self.client, path, "a", 0, 2))
            self.assertEqual((outcomes, (self.dir / path).exists()), ({"access"}, False))
            self.assertRegex(said[0], f"cannot open .*{path}: .*take the file out of SHEAF_PATHS")

        check_refusal("n" * 240)
        (self.dir / "sheaf-incomplete").symlink_to(self.dir / "elsewhere", target_is_directory=True)
        (self.dir / "elsewhere").mkdir()
        check_refusal("state")
        self.assertEqual(os.listdir(self.dir / "elsewhere"), [])

    def test_the_notice_is_not_repeated_when_the_file_is_opened_again(self):
        script = f"""if True:
            from mpi4py import MPI
            for _ in range(3):
                file = MPI.File.Open(MPI.COMM_WORLD, "{NO_ROOM_FOR_A_DRAFT}", MPI.MODE_RDWR | MPI.MODE_CREATE)
                file.Write_at_all(MPI.COMM_WORLD.rank, b"a"), file.Close()"""
        _, said = self.said(self.launch("openmpi", 2, sys.executable, "-c", script))
        self.assertEqual(len([line for line in said if "is left to MPI" in line]), 1, said)
        self.assertEqual((self.dir / NO_ROOM_FOR_A_DRAFT).read_text(), "aa")

    def test_a_file_that_one_handle_has_left_to_mpi_is_not_made_a_draft_by_the_next(self):
        """The first handle's path has no room for a draft's name."""
        script = """if True:
            import os
            from mpi4py import MPI
            world = MPI.COMM_WORLD
            if world.rank == 1:
                own = MPI.File.Open(MPI.COMM_SELF, "sub/../" * 29 + "state", MPI.MODE_RDWR)
            common = MPI.File.Open(world, "./state", MPI.MODE_RDWR)
            common.Write_at_all(1 + world.rank, b"a")
            if world.rank == 1:
                own.Write_at(0, b"H"), own.Close(), os._exit(1)
            world.Barrier()"""
        self.file.write_text("oooo")
        (self.dir / "sub").mkdir()
        said = self.launch("openmpi", 2, sys.executable, "-c", script).communicate(timeout=TIMEOUT)[1]
        self.assertIn("is left to MPI", said)
        self.assertEqual(self.file.read_text()[0], "H")

    def test_in_a_coupled_run_one_program_may_load_the_layer(self):
        """Its ranks each open the file alone. The other program takes any message for its own."""
        for mpi in MPIS:
            client = self.compile(f"mpicc.{mpi}", "coupled.c")
            loaded = ["-n", 5, "env", f"LD_PRELOAD={library(mpi)}", client, mpi]
            for first, second in [(["-n", 2, client], loaded), (loaded, ["-n", 2, client])]:
                _, said = self.said(self.start(*LAUNCH[mpi], *first, ":", *second))
                self.assertEqual((len(said), self.leftovers()), (1, []), said)
                (self.dir / mpi).unlink()

    def test_a_name_server_that_jobs_share_gives_no_job_a_name(self):
        """Rank 1 of the dead job leaves no trace on the server, and rank 1 of the next opens the file."""
        launch = self.shared_name_server()
        layer = f"LD_PRELOAD={library('mpich')}"
        writer = ["APART=1", "WAIT=1", "SYNC=1", "ONLY=0", self.client, "state", "x", 0, 8]
        dead = self.start(*launch, "-n", 1, "env", layer, *writer, ":", "-n", 1, "env", *writer)
        os.kill(int(dead.read_line()), signal.SIGKILL)
        self.assertRegex(dead.communicate(timeout=TIMEOUT)[1], "state is left to MPI.*SHEAF_EVERY_RANK", "the first job")
        # The dead job stops all others until its mark is removed.
        [mark] = self.dir.glob("sheaf-incomplete/state.*.previous")
        mark.unlink()
        for rank in [1, 0]:
            # No bytes of the dead job can appear in a file that has been removed since.
            self.file.unlink(missing_ok=True)
            writer = [layer, "APART=1", f"ONLY={rank}", self.client, "state", "b", 0, 2]
            outcomes, said = self.said(self.start(*launch, "-n", 2, "env", *writer))
            self.assertEqual((outcomes, self.file.read_text()), ({"success"}, "\0" * rank + "b"))
            self.assertIn("SHEAF_EVERY_RANK", "".join(said))

    def test_the_setting_for_every_rank_is_ignored_if_any_lacks_it(self):
        for lacking in [0, 1]:
            unset = f'[ $PMI_RANK = {lacking} ] && unset SHEAF_EVERY_RANK; exec "$@"'
            said = self.lines("APART=1", "SHEAF_EVERY_RANK=1", "sh", "-c", unset, "sh")
            self.assertEqual(len([line for line in said if "saw it" in line]), 1, said)

    def test_without_a_name_service_it_ends_the_job_before_the_program_begins(self):
        writer = ["env", f"LD_PRELOAD={library('mpich')}", self.client, "state", "a", 0, 2]
        job = self.start(*self.shared_name_server(), "-n", 1, "env", "SHEAF_EVERY_RANK=1", "SHEAF_LATENESS=20", *writer, ":", "-n", 1, *writer)
        self.assertIn("only some of its ranks have Sheaf with SHEAF_EVERY_RANK=1", job.communicate(timeout=TIMEOUT)[1])
        self.assertEqual((job.returncode != 0, self.file.exists()), (True, False))

    def test_on_a_shared_name_server_the_setting_for_every_rank_protects_the_file(self):
        layer = [f"LD_PRELOAD={library('mpich')}", "SHEAF_EVERY_RANK=1", "APART=1"]
        launch = [*self.shared_name_server(), "-n", 2, "env", *layer]
        dead = self.start(*launch, "WAIT=1", "SYNC=1", "ONLY=0", self.client, "state", "x", 0, 8)
        os.kill(int(dead.read_line()), signal.SIGKILL)
        dead.wait()
        outcomes, _ = self.said(self.start(*launch, "ONLY=1", self.client, "state", "b", 0, 2))
        self.assertEqual((outcomes, self.file.read_text()), ({"success"}, "\0b"))

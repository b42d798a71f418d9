"""A job under SHEAF_PATHS is killed, paused or refused at each of its changes to the file system."""

import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import CLIENTS, TIMEOUT, library
from test_paths import MIB, PathRig

# Large enough for both ranks to have a share in copying it.
OLD = b"old" * 2 * MIB
# What path_writer.c is given.
UPDATE = ("a", MIB - 8, 16)
UPDATED = OLD[: MIB - 8] + b"a" * 16 + OLD[MIB + 8 :]


class Trial:
    """One job on a file of its own, with a trap."""

    def __init__(self, rig, mpi, trap, arguments):
        self.rig, self.dir = rig, rig.dir / trap.replace(" ", "-")
        self.dir.mkdir()
        self.step = int(trap.split()[1])
        self.file, self.log = self.dir / "file", self.dir.with_suffix(".log")
        self.file.write_bytes(OLD)
        settings = [f"LD_PRELOAD={library(mpi)}:{rig.dir}/trap.so", f"TRAP={trap}"]
        settings += [f"TRAP_LOG={self.log}", f"TRAP_FOLDER={self.dir}"]
        self.twin = self.dir.with_suffix(".twin")
        if rig.keeps_inode:
            os.link(self.file, self.twin)
        holder = ["sh", "-c", 'exec "$@" 9<"$0"', self.file] * rig.has_descriptor
        self.job = rig.launch(mpi, 2, *holder, "env", *settings, "./client", self.file, *arguments)

    def copies(self):
        return list(self.dir.glob("sheaf-incomplete/file.*.previous"))

    def move_copy_back(self):
        for copy in self.copies():
            self.file.write_bytes(copy.read_bytes())
            copy.unlink()

    def calls(self):
        return [line.split() for line in self.log.read_text().splitlines()]

    def is_stopped(self):
        calls = self.calls() if self.log.exists() else []
        return calls and "\nState:\tT" in Path(f"/proc/{calls[-1][2]}/status").read_text()


class Trials(PathRig):
    # A file with a second name keeps its inode, and is written in place beside a copy.
    keeps_inode = False
    # So is one of which the job has a descriptor.
    has_descriptor = False

    def setUp(self):
        super().setUp()
        self.env["OMPI_MCA_odls_base_sigkill_timeout"] = "0"
        self.succeeds("cc", "-shared", "-fPIC", CLIENTS / "trap.c", "-o", "trap.so")

    def at_each_step(self, mpi, rank, action, arguments, check):
        """Gives what `check` makes of each trial, in the order of the steps."""
        whole = Trial(self, mpi, f"{rank} -1 {action}", arguments)
        self.finish(whole.job)
        self.whole, steps = whole, range(len(whole.calls()))
        with ThreadPoolExecutor(6) as pool:
            traps = (f"{rank} {step} {action}" for step in steps)
            return list(pool.map(lambda trap: check(Trial(self, mpi, trap, arguments)), traps))

    def survivor(self, trial, read=lambda file: file.read_bytes()):
        trial.job.communicate(timeout=TIMEOUT)
        self.assertNotEqual(trial.job.returncode, 0)
        if trial.file.read_bytes() == OLD:
            return "o"
        return "n" if read(trial.file) == read(self.whole.file) else "?"


class Clobbering(Trials):
    def clobbers(self, mpi, compiler, *flags, **how):
        self.compile(compiler, "clobber.c", *flags)
        found = self.at_each_step(mpi, 0, "kill", [], lambda trial: self.survivor(trial, **how))
        self.assertRegex("".join(found), "^o{10,}n+$")
        self.assertLess(self.whole.file.stat().st_size, MIB)

    def test_hdf5_clobbering(self):
        self.clobbers("mpich", "h5pcc.mpich", "-DHDF5", "-shlib")

    def test_pnetcdf_clobbering(self):
        self.clobbers("openmpi", "mpicc.openmpi", "-lpnetcdf")

    def test_pnetcdf_clobbering_when_it_is_linked_statically(self):
        self.clobbers("openmpi", "mpicc.openmpi", "-l:libpnetcdf.a")

    def test_netcdf_clobbering(self):
        flags = self.succeeds("pkg-config", "--cflags", "--libs", "netcdf-mpi").split()
        prefix = self.succeeds("pkg-config", "--variable=prefix", "netcdf-mpi").strip()
        flags.append(f"-I{prefix}/include")
        dump = lambda file: subprocess.run(["ncdump", file], capture_output=True, timeout=TIMEOUT).stdout
        self.clobbers("openmpi", "mpicc.openmpi", "-DNETCDF", *flags, read=dump)
        self.assertIn(b"ranks = 0, 1", dump(self.whole.file))

    def test_a_pnetcdf_that_removes_what_it_clobbers(self):
        self.succeeds("mpicc.openmpi", "-shared", "-fPIC", CLIENTS / "old_pnetcdf.c", "-o", "old.so")
        client = self.compile("mpicc.openmpi", "pnetcdf_create.c", "-lpnetcdf")
        for setting in ["BY_MPI=1", "BY_UNLINK=1"]:
            (self.dir / "file").write_bytes(OLD)
            preload = f"LD_PRELOAD={library('openmpi')}:{self.dir}/old.so"
            printed = self.job("openmpi", 1, "env", preload, setting, client, "file", "leave-open")
            self.assertEqual(printed.split(), ["NC_NOERR"])
            self.assertTrue((self.dir / "file").read_bytes() == OLD)


class ProvisionalCloses(Trials):
    def test_a_close_that_leaves_old_bytes_is_killed_and_the_old_version_stays(self):
        def check(trial):
            found = self.survivor(trial)
            kept = list(trial.dir.glob("sheaf-incomplete/file.*.whole"))
            self.assertTrue(all(version.read_bytes() == OLD for version in kept), trial.dir)
            outcomes = self.job("mpich", 1, "./client", trial.file, "b", 0, 2).split()
            # The old version is not in doubt, even if it has been kept already.
            is_in_doubt = kept and found == "n"
            self.assertEqual(outcomes, ["in-use" if is_in_doubt else "success"], trial.dir)
            return found.upper() if is_in_doubt else found

        self.compile("mpicc.mpich", "path_writer.c")
        # A capital is a version that the next job is refused. The last steps are those of the job's good end.
        self.assertRegex("".join(self.at_each_step("mpich", 0, "kill", UPDATE, check)), "^o+N+n+$")


class Updates(Trials):
    def setUp(self):
        super().setUp()
        self.env["SHEAF_UPDATES"] = "file"

    def assert_holds(self, trial, expected):
        found = trial.file.read_bytes()
        if found != expected:
            wrong = [at for at, (a, b) in enumerate(zip(found, expected)) if a != b]
            calls = "\n".join(map(" ".join, trial.calls()))
            self.fail(f"{len(found)} bytes, wrong from {wrong[:1]} to {wrong[-1:]}, after\n{calls}")

    def other_job(self, trial):
        """Has another job write "bb" at the start, and says whether its close succeeded."""
        outcomes = self.job("mpich", 1, "./client", trial.file, "b", 0, 2).split()
        self.assertIn(outcomes, [["success"], ["in-use"]])
        return outcomes == ["success"]

    def test_an_update_is_killed_and_the_next_job_carries_on(self):
        def check(trial):
            found, before = self.survivor(trial), trial.file.read_bytes()
            self.assertTrue(self.other_job(trial))
            self.assert_holds(trial, b"bb" + before[2:])
            # A draft that has no bytes yet is spared once, in case its job is alive and opening it.
            if list(trial.dir.glob("sheaf-incomplete/.file/*.spent")):
                self.assertTrue(self.other_job(trial))
            self.assertEqual(os.listdir(trial.dir), ["file"])
            return found

        self.compile("mpicc.mpich", "path_writer.c")
        for rank, expected in [(1, "^o{3,}n+$"), (0, "^o{10,}n+$")]:
            self.assertRegex("".join(self.at_each_step("mpich", rank, "kill", UPDATE, check)), expected)
        self.assertTrue(self.whole.file.read_bytes() == UPDATED)
        self.assert_outlasts_a_loss_of_power([(call, os.path.basename(path)) for call, path, _ in self.whole.calls()])

    def assert_outlasts_a_loss_of_power(self, calls):
        """That needs these in order: the last write, a sync, the rename, a sync."""
        at = len(calls) - 1 - calls[::-1].index(("renameat", "file"))
        changes = ["pwrite", "pwrite64", "copy_file_range", "ftruncate64", "fchmod", "fsync"]
        self.assertEqual([call for call, _ in calls[:at] if call in changes][-1], "fsync")
        self.assertEqual(calls[at + 1], ("fsync", self.whole.dir.name))

    def test_an_update_is_paused_while_another_job_writes(self):
        def check(trial):
            self.eventually("the job stopped", trial.is_stopped)
            try:
                self.assertTrue(self.other_job(trial))
            finally:
                os.kill(int(trial.calls()[-1][2]), signal.SIGCONT)
            (outcome,), said = self.said(trial.job)
            self.assertIn(outcome, ["success", "in-use"], (trial.dir, said))
            expected = {"success": UPDATED, "in-use": OLD}[outcome]
            self.assert_holds(trial, b"bb" + expected[2:])
            self.assertEqual(os.listdir(trial.dir), ["file"], trial.dir)
            return outcome[0]

        self.compile("mpicc.mpich", "path_writer.c")
        self.assertRegex("".join(self.at_each_step("mpich", 0, "stop", UPDATE, check)), "^s+i+s+$")

    def test_an_update_is_refused_a_call(self):
        self.compile("mpicc.mpich", "path_writer.c")
        for rank in [0, 1]:
            self.assertIn("other", self.at_each_step("mpich", rank, "fail", UPDATE, self.outcome))

    def test_a_call_is_stale_or_acts_and_fails_or_is_sent_twice(self):
        self.compile("mpicc.mpich", "path_writer.c")
        for action in ["stale", "late", "twice"]:
            self.at_each_step("mpich", 1, action, UPDATE, self.outcome)
            self.at_each_step("mpich", 0, action, UPDATE, lambda it: self.outlasts(it, action))

    def outlasts(self, trial, action):
        """Only a write or a sync that reports an error may fail the job."""
        outcome = self.outcome(trial)
        call = trial.calls()[trial.step][0]
        if action == "twice" or call.removesuffix("at") in ["mkdir", "rmdir", "unlink", "symlink", "link", "rename"]:
            self.assertEqual(outcome, "success", trial.dir)

    def test_empty_directories_are_removed_at_any_moment(self):
        self.compile("mpicc.mpich", "path_writer.c")
        outcomes = self.at_each_step("mpich", 0, "tidy", UPDATE, self.outcome)
        self.assertEqual(set(outcomes), {"success"})

    def outcome(self, trial):
        (outcome,) = set(self.finish(trial.job).split())
        self.assert_holds(trial, UPDATED if outcome == "success" else OLD)
        return outcome


class UpdatesThatKeepTheInode(Updates):
    keeps_inode = True

    def survivor(self, trial):
        trial.job.wait()
        if trial.copies():
            self.assertFalse(self.other_job(trial))
            trial.move_copy_back()
        self.assertTrue(trial.file.samefile(trial.twin), trial.dir)
        return super().survivor(trial)

    def assert_outlasts_a_loss_of_power(self, calls):
        """The copy and its name are synced before the first change. The file is before the copy goes, and that is synced too."""
        def name(call, path):
            return f"{call.removesuffix('64')}:{path.rpartition('.')[2] if path != '.file' else 'notes'}"

        story = " ".join(name(*call) for call in calls)
        before, _, after = story.partition("pwrite:file")
        self.assertRegex(before, r"fsync:copy (?!.*pwrite:copy).*fsync:notes renameat:previous .*fsync:sheaf-incomplete fsync:0--1-kill")
        self.assertRegex(after, r"fsync:file (?!.*pwrite:file).*renameat:replaced .*fsync:sheaf-incomplete")

    def test_an_update_is_paused_while_another_job_writes(self):
        def check(trial):
            self.eventually("the job stopped", trial.is_stopped)
            try:
                is_refused = bool(trial.copies())
                self.assertEqual(self.other_job(trial), not is_refused, trial.dir)
            finally:
                os.kill(int(trial.calls()[-1][2]), signal.SIGCONT)
            (outcome,), said = self.said(trial.job)
            self.assertIn(outcome, ["success"] if is_refused else ["success", "in-use"], (trial.dir, said))
            expected = {"success": UPDATED, "in-use": OLD}[outcome]
            self.assert_holds(trial, expected if is_refused else b"bb" + expected[2:])
            self.assertEqual(os.listdir(trial.dir), ["file"], trial.dir)
            return "r" if is_refused else outcome[0]

        self.compile("mpicc.mpich", "path_writer.c")
        self.assertRegex("".join(self.at_each_step("mpich", 0, "stop", UPDATE, check)), "^s[si]*ir+s+$")

    def outcome(self, trial):
        trial.job.wait()
        # After a close that has succeeded, this would undo the update.
        trial.move_copy_back()
        outcome = super().outcome(trial)
        self.assertTrue(trial.file.samefile(trial.twin), trial.dir)
        return outcome


class UpdatesOfAFileThatIsOpen(UpdatesThatKeepTheInode):
    keeps_inode = has_descriptor = True

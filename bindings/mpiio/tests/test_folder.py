"""The layer on a shared folder, in both formats."""

import os
import shutil
import sys

import test_clients
import test_promises
from rig import CLIENTS, LAUNCH, MPIS, TIMEOUT, Rig, library


class Clients(test_clients.Clients):
    folder_format = "segments"


class FlatClients(Rig):
    folder_format = "flat"
    both_ways = Clients.both_ways
    test_every_datatype_constructor = Clients.test_every_datatype_constructor
    test_hdf5 = Clients.test_hdf5
    test_pnetcdf = Clients.test_pnetcdf

    def test_random_calls_match_an_image_in_memory(self):
        self.env["READ_BACK"] = "store/model"
        self.job("mpich", 4, self.compile("mpicc.mpich", "path_model.c", "-O2"), 3, 100, "sheaf:model")
        self.sheaf("verify", "model")
        self.export("model")

    def write(self, letter, start, length):
        """What the close gave, and what the layer said."""
        writer = ["./client", "sheaf:state", letter, start, length]
        job = self.launch("mpich", 2, "env", "SHEAF_LOG=warn", "SHEAF_UPDATES=state", *writer)
        output, errors = job.communicate(timeout=TIMEOUT)
        return set(output.split()), errors

    def test_damage_is_not_inherited(self):
        self.compile("mpicc.mpich", "path_writer.c")
        self.write("a", 0, 4 << 20)
        before = (self.store / "state").stat()
        with (self.store / "state").open("r+b") as file:
            file.seek(3 << 20)
            file.write(b"x")
        # Rot leaves the time as it was. An edit does not, and makes the file its user's.
        os.utime(self.store / "state", ns=(before.st_atime_ns, before.st_mtime_ns))
        outcomes, said = self.write("b", 0, 2)
        self.assertEqual((outcomes, self.checkpoints()), ({"other"}, {"state": [1]}))
        self.assertIn("does not match its checksums", said)
        self.assertEqual(self.write("c", 0, 4 << 20), ({"success"}, ""))
        self.assertEqual(list(self.store.glob("**/drafts/*/records")), [])

    def test_a_serial_write_is_never_passed_over_in_silence(self):
        self.compile("mpicc.mpich", "path_writer.c")
        self.write("a", 0, 2)
        with (self.store / "state").open("a") as file:
            file.write("appended")
        self.assertIn("another program has changed", self.write("b", 0, 2)[1])
        (self.dir / "sheaf:state").write_text("serial")
        reader = "from mpi4py import MPI; MPI.File.Open(MPI.COMM_WORLD, 'sheaf:state')"
        job = self.launch("openmpi", 1, sys.executable, "-c", reader)
        self.assertIn("a serial program has made", job.communicate(timeout=TIMEOUT)[1])
        self.assertNotEqual(job.returncode, 0)

    def test_a_file_that_is_no_checkpoint_is_refused_at_the_open(self):
        (self.store / "state").write_text("precious")
        opener = "MPI.File.Open(MPI.COMM_WORLD, 'sheaf:state', MPI.MODE_CREATE | MPI.MODE_WRONLY)"
        job = self.launch("openmpi", 1, sys.executable, "-c", f"from mpi4py import MPI; {opener}")
        self.assertIn("sheaf import", job.communicate(timeout=TIMEOUT)[1])
        self.assertNotEqual(job.returncode, 0)
        self.assertEqual((self.store / "state").read_text(), "precious")

    def test_a_planted_link_is_not_followed(self):
        self.compile("mpicc.mpich", "path_writer.c")
        outside = self.dir / "outside"
        outside.mkdir()
        (self.store / ".sheaf").mkdir()
        (self.store / ".sheaf/drafts").symlink_to(outside)
        outcomes, said = self.write("a", 0, 2)
        self.assertEqual(outcomes, {"other"})
        self.assertIn("found a symbolic link", said)
        self.assertEqual(list(outside.iterdir()), [])


class WrongMpi(Rig):
    folder_format = "flat"

    def test_the_layer_of_another_mpi_names_the_right_one(self):
        for mpi, other in zip(MPIS, reversed(MPIS)):
            for compiler, source in [("mpicc", "path_writer.c"), ("mpifort", "field.f90")]:
                with self.subTest(mpi=mpi, source=source):
                    self.is_refused(mpi, other, self.compile(f"{compiler}.{mpi}", source), "sheaf:state", "a", 0, 2)
        self.is_refused("openmpi", "mpich", sys.executable, "-c", "from mpi4py import MPI")

    def is_refused(self, mpi, other, *command):
        job = self.start(*LAUNCH[mpi], "-n", 1, "env", f"LD_PRELOAD={library(other)}", *command)
        self.assertIn(f"Load {library(mpi).name}", job.communicate(timeout=TIMEOUT)[1])
        self.assertEqual(job.returncode, 1)


class Drafts(Rig):
    folder_format = "segments"
    write = FlatClients.write

    def start_from(self, other_format):
        """Gives another folder, in which the file has one checkpoint."""
        self.compile("mpicc.mpich", "path_writer.c")
        self.env["SHEAF_FORMAT"] = other_format
        self.write("a", 0, 4 << 20)
        other = self.store.rename(self.dir / "other")
        self.store.mkdir()
        self.env.update(SHEAF_FORMAT=self.folder_format, SHEAF_FROM=str(other))
        return other

    def test_a_file_that_starts_in_another_folder_stands_alone(self):
        for other_format in ["segments", "flat"]:
            other = self.start_from(other_format)
            before = {path: path.stat().st_ctime_ns for path in other.rglob("*")}
            self.assertEqual(self.write("b", 0, 2), ({"success"}, ""))
            self.assertEqual({path: path.stat().st_ctime_ns for path in other.rglob("*")}, before)
            del self.env["SHEAF_FROM"]
            shutil.rmtree(other)
            self.assertEqual(self.checkpoints(), {"state": [2]})
            self.assertTrue(self.export("state").read_bytes() == b"bb".ljust(4 << 20, b"a"))
            self.sheaf("rm", "state")

    def test_the_other_folder_may_move_on_while_the_file_is_open(self):
        other = self.start_from("segments")
        job = self.launch("mpich", 2, "env", "WAIT=1", "./client", "sheaf:state", "b", 0, 2)
        job.read_line()
        within = ["env", "-u", "SHEAF_FROM", f"SHEAF_STORE={other}"]
        self.job("mpich", 2, *within, "./client", "sheaf:state", "c", 0, 4 << 20)
        job.stdin.write("close\n")
        self.assertEqual(self.finish(job).split(), ["success"] * 2)
        self.assertTrue(self.export("state").read_bytes() == b"bb".ljust(4 << 20, b"a"))

    def test_an_open_file_that_is_rewritten_does_not_grow(self):
        size = 16 << 20
        job = self.launch("openmpi", 2, sys.executable, CLIENTS / "rewriter.py", size, 8)
        self.assertEqual(job.read_line(), "written\n")
        self.eventually("old passes were freed", lambda: self.stored_bytes() < 3 * size)
        job.stdin.write("close\n")
        self.finish(job)
        self.assertTrue(self.export("state").read_bytes() == b"\7" * (2 * size))


class FlatDrafts(Drafts):
    folder_format = "flat"


class Promises(test_promises.Writers, Rig):
    folder_format = "segments"


class FlatPromises(test_promises.Writers, Rig):
    folder_format = "flat"

"""The layer on a shared folder, in both formats."""

import sys

import test_clients
import test_promises
from rig import TIMEOUT, Rig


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
        job = self.launch("mpich", 2, "./client", "sheaf:state", letter, start, length)
        output, errors = job.communicate(timeout=TIMEOUT)
        return set(output.split()), errors

    def test_damage_is_not_inherited(self):
        self.compile("mpicc.mpich", "path_writer.c")
        self.write("a", 0, 4 << 20)
        with (self.store / "state").open("r+b") as file:
            file.seek(3 << 20)
            file.write(b"x")
        outcomes, said = self.write("b", 0, 2)
        self.assertEqual((outcomes, self.checkpoints()), ({"other"}, {"state": [1]}))
        self.assertIn("does not match its checksums", said)
        self.assertEqual(self.write("c", 0, 4 << 20), ({"success"}, ""))
        self.assertEqual(list(self.store.glob(".sheaf/open/*")), [])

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


class Promises(test_promises.Writers, Rig):
    folder_format = "segments"


class FlatPromises(test_promises.Writers, Rig):
    folder_format = "flat"

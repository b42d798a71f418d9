"""The parts of MPI-IO that few programs use. Most of the checks are in the clients."""

import struct
from array import array

from rig import MPIS, Rig


class Rules(Rig):
    def prefix(self, mpi):
        return f"sheaf:{mpi}-"

    def written(self, mpi, name):
        return self.export(f"{mpi}-{name}").read_bytes()

    def check(self, source, **files):
        """Runs a client with each MPI. It must leave those files."""
        compiler = "mpifort" if source.endswith(".f90") else "mpicc"
        for mpi in MPIS:
            with self.subTest(mpi):
                self.job(mpi, 4, self.compile(f"{compiler}.{mpi}", source), self.prefix(mpi))
                for name, expected in files.items():
                    self.assertTrue(self.written(mpi, name) == expected, f"{name} differs")

    def test_shared_pointer(self):
        self.check("shared.c", ordered=b"122333122333!")

    def test_atomic_mode(self):
        self.check("atomic.c")

    def test_external32(self):
        third = bytes.fromhex("3ffd" + "55" * 7 + "5600" + "00" * 5)
        records = b"".join(
            struct.pack(">l16sddhiHc", -rank - 1, third, 1.5, -2, -2, rank, 0x20AC, b"x")
            for rank in range(4)
        )
        longs = range(-1000, 4 * 100003 - 1000)
        self.check("external.c", portable=records + struct.pack(f">x{len(longs)}l", *longs))

    def test_invalid_views_and_errors(self):
        self.check("mistakes.c")

    def test_nonblocking_collective_calls(self):
        self.check("overlapped.c", overlapped=array("i", [*range(400000), *range(4)]).tobytes())

    def test_nonblocking_calls_of_tiny_pieces_by_five_ranks(self):
        client = self.compile("mpicc.openmpi", "columns.c")
        self.job("openmpi", 5, client, self.prefix("openmpi") + "columns", 300000)
        self.assertTrue(self.written("openmpi", "columns") == array("q", range(1500000)).tobytes())

    def test_every_kind_of_call_in_a_random_order(self):
        for seed, mpi in enumerate(MPIS):
            self.job(mpi, 4, self.compile(f"mpicc.{mpi}", "mixed.c", "-O2"), self.prefix(mpi), seed, 60)

    def test_fortran(self):
        self.check("rules.f90", fortran=struct.pack(">4i", *range(4)))


class FolderRules(Rig):
    folder_format = "segments"
    prefix = Rules.prefix
    test_every_kind_of_call_in_a_random_order = Rules.test_every_kind_of_call_in_a_random_order


class Faults(Rig):
    def test_calls_of_every_kind_outlast_the_loss_of_a_server(self):
        job = self.launch("mpich", 4, self.compile("mpicc.mpich", "mixed.c", "-O2"), "sheaf:", 2, 80)
        self.assertEqual(job.read_line(), "begun\n")
        self.destroy(self.servers()[0])
        self.finish(job)


class Formats(Rig):
    folder_format = "segments"

    def test_pnetcdf_tells_a_netcdf4_file_from_one_that_is_no_netcdf(self):
        client = self.compile("mpicc.openmpi", "pnetcdf_create.c", "-lpnetcdf")
        for zeros, status in [(0, "NC_ENOTBUILT"), (1024, "NC_ENOTBUILT"), (100, "NC_ENOTNC")]:
            (self.dir / "local").write_bytes(bytes(zeros) + b"\x89HDF\r\n\x1a\n")
            self.sheaf("import", "local", f"at-{zeros}")
            self.assertEqual(self.job("openmpi", 1, client, f"sheaf:at-{zeros}", "open").split(), [status])

"""Arrays on a GPU. testing/gpu/ has the programs, and says how to run these tests on a real one."""

import itertools
import os
import subprocess
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import PREFIX, REPOSITORY, ClusterTest

SOURCES = REPOSITORY / "testing/gpu"
# The programs, if they have been built already. They then use the machine's own driver.
FOR_REAL = os.environ.get("SHEAF_TEST_GPU")
# A number of planes for which bytes move in packets, and one for which they move in strands.
FEW, MANY = 2, 200
# Rows that 18 nodes can share, and 17. A restart from so many is scattered.
FOR_SCATTERING = "4 51"


def setUpModule():
    global PROGRAMS
    PROGRAMS = Path(FOR_REAL or unittest.enterModuleContext(tempfile.TemporaryDirectory(dir=PREFIX.parent)))
    if not FOR_REAL:
        subprocess.run([SOURCES / "build", PROGRAMS, PREFIX / "lib"], check=True)


class GpuTest(ClusterTest):
    def setUp(self):
        super().setUp()
        driver = os.environ.get("LD_LIBRARY_PATH", "") if FOR_REAL else PROGRAMS / "stand-in"
        self.environment["LD_LIBRARY_PATH"] = f"{PROGRAMS}:{PREFIX}/lib:{driver}"
        self.environment["PYTHONPATH"] = os.environ.get("PYTHONPATH", "")

    def run_ranks(self, ranks, case, settings=""):
        return self.succeeds(f"{settings} sheaf run -n {ranks} --nodes {ranks if ranks > 16 else 1} -- {PROGRAMS}/ranks {case}")


class OnEitherBackend:
    def test_few_cells_come_back_on_other_ranks(self):
        self.run_ranks(4, f"save {FEW}")
        self.run_ranks(6, f"load {FEW}")

    def test_many_cells_come_back_on_the_same_ranks_and_on_one(self):
        self.run_ranks(2, f"save {MANY // 2}")
        self.run_ranks(2, f"load {MANY // 2}")
        self.run_ranks(1, f"load {MANY // 2}", "SHEAF_SHARED_WINDOWS=off")

    def test_a_map_in_no_order(self):
        self.run_ranks(3, "maps")

    def test_plain_pieces(self):
        self.run_ranks(3, "pieces")


class OnServers(OnEitherBackend, GpuTest):
    pass


class InAFolder(OnEitherBackend, GpuTest):
    folder_format = "segments"

    def test_a_scattered_restart(self):
        self.run_ranks(18, f"save {FOR_SCATTERING}")
        self.run_ranks(17, f"load {FOR_SCATTERING}")

    def test_replicas_that_differ_in_their_last_cell_are_refused(self):
        self.run_ranks(2, "replicas_differ 9")

    def test_a_snapshot_stays_on_its_device_while_there_is_room(self):
        self.run_ranks(2, "snapshots")

    def test_a_snapshot_goes_to_the_host_if_that_is_set(self):
        self.run_ranks(2, "snapshots", "SHEAF_GPU_SNAPSHOT=off")

    def test_a_save_in_the_background_spoils_no_capture(self):
        self.run_ranks(2, "capture")

    def test_a_job_outlives_a_reset_of_its_device(self):
        self.run_ranks(2, "reset")

    def test_fortran(self):
        self.succeeds(f"sheaf run -n 2 -- {PROGRAMS}/fortran-ranks")

    def test_python(self):
        self.succeeds(f"sheaf run -n 2 -- {sys.executable} {SOURCES}/ranks.py")

    @unittest.skipIf(FOR_REAL, "only the stand-in fails when it is told to")
    def test_a_device_that_fails_is_the_error_of_all_ranks(self):
        self.run_ranks(2, f"failure {MANY}", "TROUBLED_RANK=1")

    @unittest.skipIf(FOR_REAL, "only the stand-in counts")
    def test_rows_of_256_bytes_are_merged(self):
        self.run_ranks(2, "counts 1200 5")


class Stalls(unittest.TestCase):
    def test_copies_that_stall_for_30_seconds_lose_no_job(self):
        jobs = [[(2, f"long_kernel {MANY}", "CUDA_DEVICE_MAX_CONNECTIONS=1")]]
        if not FOR_REAL:
            for rank in 0, 1:
                jobs += [[(2, f"stalled_save {MANY}", f"TROUBLED_RANK={rank}")]]
                jobs += [[(2 + rank, "save 20"), (2, "stalled_load 20", f"TROUBLED_RANK={rank}")]]
        cases = list(itertools.product([InAFolder, OnServers], jobs))
        if not FOR_REAL:
            cases += [(InAFolder, [(18, f"save {FOR_SCATTERING}"), (17, f"stalled_load {FOR_SCATTERING}", "TROUBLED_RANK=1")])]

        def run(backend, jobs):
            test = backend()
            try:
                test.setUp()
                for job in jobs:
                    test.run_ranks(*job)
            finally:
                test.doCleanups()

        # They only wait, so all run at once.
        with ThreadPoolExecutor(len(cases)) as pool:
            runs = [pool.submit(run, *case) for case in cases]
        for case, ran in zip(cases, runs, strict=True):
            with self.subTest(case):
                ran.result()


@unittest.skipUnless(FOR_REAL, "PyTorch does not run on the stand-in")
class Tensors(GpuTest):
    folder_format = "segments"

    def test_three_ranks_save_and_two_restart(self):
        self.environment |= {"GLOO_SOCKET_IFNAME": "lo", "XLA_PYTHON_CLIENT_PREALLOCATE": "false"}
        torchrun = f"{sys.executable} -m torch.distributed.run --standalone --local-addr 127.0.0.1 --nproc-per-node"
        self.succeeds(f"{torchrun} 3 {SOURCES}/tensors.py Saving")
        self.succeeds(f"PYTORCH_CUDA_ALLOC_CONF=expandable_segments:True {torchrun} 2 {SOURCES}/tensors.py Restarting")

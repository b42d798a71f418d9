"""sheaf.torch under the real torchrun, in the environment that scripts/install-torch has made. torch_ranks.py has the cases."""

import os
import sys
from pathlib import Path

from rig import PREFIX, REPOSITORY, ClusterTest

TORCH = PREFIX.parent / "torch"


class TorchTest(ClusterTest):
    def setUp(self):
        if not (TORCH / "installed").exists() and "SHEAF_TEST_NO_SKIPS" not in os.environ:
            self.skipTest("PyTorch is not installed: see scripts/install-torch")
        super().setUp()
        self.environment |= {"PYTHONPATH": str(REPOSITORY / "bindings/python"), "GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"}

    def torchrun(self, ranks, program):
        return self.succeeds(f"{TORCH}/bin/torchrun --standalone --local-addr 127.0.0.1 --nproc-per-node {ranks} {program}")


class InAFolder(TorchTest):
    folder_format = "segments"

    def test_six_ranks_save_and_four_restart(self):
        program = Path(__file__).with_name("torch_ranks.py")
        self.torchrun(6, f"{program} Saving")
        self.torchrun(4, f"{program} Restarting")

    def test_random_states_come_back_exactly_or_are_refused(self):
        program = Path(__file__).with_name("torch_states.py")
        exact, refused = map(int, self.succeeds(f"sheaf run -n 3 -- {TORCH}/bin/python {program} 1 400").split())
        self.assertTrue(exact > 200 and refused > 20, (exact, refused))


class OnServers(TorchTest):
    def test_the_example_goes_on_with_other_ranks(self):
        said = [self.torchrun(ranks, REPOSITORY / "examples/training.py") for ranks in (3, 1)]
        self.assertEqual([line.split(",")[0] for line in said], ["saved step 10", "saved step 20"])
        first, second = (float(line.split()[-1]) for line in said)
        self.assertLess(second, first / 2)


class WithoutTorch(ClusterTest):
    folder_format = "segments"

    def test_the_package_does_not_need_it(self):
        program = "import sys; sys.modules['torch'] = None; import sheaf; sheaf.save('f', 1, {'n': 7}); print(sheaf.load('f')['n'])"
        self.assertEqual(self.succeeds(f'{sys.executable} -c "{program}"'), "7\n")

"""A job that updates a flat file is killed at each of its changes to the file system."""

import itertools
import shutil
import uuid
from concurrent.futures import ThreadPoolExecutor

from rig import BUILD, CLIENTS, TIMEOUT, Rig, library

MIB = 1 << 20
OLD = b"old" * MIB
# What path_writer.c is given. Each of two ranks changes a part of one stripe, and a third is left.
UPDATE = ("a", MIB - 8, 16)
UPDATED = OLD[: MIB - 8] + b"a" * 16 + OLD[MIB + 8 :]


class FlatCrashes(Rig):
    folder_format = "flat"
    updates = "file"

    def next_job(self, within):
        return self.job("mpich", 1, *within, "./client", "sheaf:file", "b", 0, 2).split()

    def trial(self, step):
        """Kills rank 0 of an update in a store of its own. Says what is left, or that it ended first."""
        store, log = self.dir / f"store-{step}", self.dir / f"{step}.log"
        store.mkdir()
        within = ["env", f"SHEAF_STORE={store}", f"SHEAF_UPDATES={self.updates}"]
        self.succeeds(*within, BUILD / "sheaf", "import", "old", "file")
        trap = [f"LD_PRELOAD={library('mpich')}:{self.dir}/trap.so", f"TRAP=0 {step} kill"]
        trap += [f"TRAP_LOG={log}", f"TRAP_FOLDER={store}"]
        job = self.launch("mpich", 2, *within, *trap, "./client", "sheaf:file", *UPDATE)
        job.communicate(timeout=TIMEOUT)
        self.assertIn((store / "file").read_bytes(), [OLD, UPDATED])
        self.assertEqual(self.next_job(within), ["success"])
        self.succeeds(*within, BUILD / "sheaf", "verify", "file")
        found = {OLD[2:]: "o", UPDATED[2:]: "n"}.get((store / "file").read_bytes()[2:], "?")
        shutil.rmtree(store)
        return found if job.returncode else found.upper()

    def test_an_update_is_killed_and_the_next_job_carries_on(self):
        self.succeeds("cc", "-shared", "-fPIC", CLIENTS / "trap.c", "-o", "trap.so")
        self.compile("mpicc.mpich", "path_writer.c")
        (self.dir / "old").write_bytes(OLD)
        found, steps = "", itertools.count()
        with ThreadPoolExecutor(6) as pool:
            while found == found.lower():
                found += "".join(pool.map(self.trial, itertools.islice(steps, 12)))
        # The catalog's threads make the number of steps vary a little.
        self.assertRegex(found, "^o{20}[on]+n[nN]*$")


class ProvisionalFlatCrashes(FlatCrashes):
    updates = "another"

    def next_job(self, within):
        """If it is refused, the old version must be there, and the user accepts the new one."""
        outcomes = super().next_job(within)
        if outcomes != ["in-use"]:
            return outcomes
        exported = self.dir / f"exported-{uuid.uuid4()}"
        self.succeeds(*within, BUILD / "sheaf", "export", "file", exported, "--checkpoint", 1)
        self.assertTrue(exported.read_bytes() == OLD)
        exported.unlink()
        self.succeeds(*within, BUILD / "sheaf", "accept", "file")
        return super().next_job(within)

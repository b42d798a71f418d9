"""What a close promises, with mpi4py as the client. Debian builds that for Open MPI only."""

import os
import re
import signal
import sys

from clients.writer import RANKS, block
from rig import CLIENTS, Rig

MIB = 1 << 20


class Writers:
    """What holds on servers and in a folder alike."""

    def begin(self, seed, blocks, how="synced"):
        """Has a job write `blocks` MiB a rank, and wait. Gives it, and rank 0's process."""
        writer = [sys.executable, CLIENTS / "writer.py", seed, blocks, how]
        job = self.launch("openmpi", RANKS, *writer)
        line = job.read_line()
        self.assertTrue(line.startswith(how), line or job.stderr.read())
        return job, int(line.split()[1])

    def close(self, job):
        """Lets the job close. Gives each rank's error class, and the most that any rank grew by."""
        job.stdin.write("close\n")
        *classes, growth = self.finish(job).split()
        return classes, int(growth)

    def commit(self, job):
        classes, growth = self.close(job)
        self.assertEqual(classes, ["success"] * RANKS)
        return growth

    def expect(self, numbers, seed, blocks):
        self.assertEqual(self.checkpoints(), {"state": numbers})
        self.expect_in(self.export("state"), seed, blocks)

    def expect_in(self, exported, seed, blocks):
        with exported.open("rb") as copy:
            for index in range(blocks * RANKS):
                self.assertTrue(copy.read(MIB) == block(seed, index), f"block {index} differs")
            self.assertEqual(copy.read(), b"")

    def test_of_two_jobs_that_have_a_file_open_the_second_to_close_fails(self):
        (first, _), (second, _) = self.begin(1, 2), self.begin(2, 2)
        self.commit(second)
        self.assertEqual(self.close(first)[0], ["in-use"] * RANKS)
        self.expect([1], 2, 2)

    def test_reclaiming_spares_what_ranks_have_stored_and_not_synced(self):
        job, _ = self.begin(1, 8, "unsynced")
        self.eventually("the ranks stored", lambda: self.stored_bytes() > 6 * RANKS * MIB)
        self.sheaf("import", CLIENTS / "writer.py", "other")
        self.sheaf("rm", "other")
        self.commit(job)
        self.expect([1], 1, 8)

    def test_a_rank_that_dies_before_any_sync_leaves_the_previous_checkpoint(self):
        self.commit(self.begin(1, 2)[0])
        job, victim = self.begin(2, 8, "unsynced")
        os.kill(victim, signal.SIGKILL)
        self.assertNotEqual(job.wait(), 0)
        self.expect([1], 1, 2)
        self.commit(self.begin(3, 1)[0])
        with self.export("state").open("rb") as copy:
            self.assertTrue(copy.read()[RANKS * MIB :].startswith(block(1, RANKS)))

    def test_memory_does_not_grow_with_what_is_written(self):
        blocks = 256
        self.assertLess(self.commit(self.begin(1, blocks)[0]), blocks * MIB // 4)
        self.expect([1], 1, blocks)


class Promises(Writers, Rig):
    def test_a_crash_before_the_close_leaves_the_previous_checkpoint_and_nothing_else(self):
        self.commit(self.begin(1, 2)[0])
        before = self.stored_bytes()
        job, victim = self.begin(2, 16)
        self.assertGreater(self.stored_bytes(), 16 * RANKS * MIB)
        self.expect([1], 1, 2)
        os.kill(victim, signal.SIGKILL)
        self.assertNotEqual(job.wait(), 0)
        self.expect([1], 1, 2)
        self.commit(self.begin(3, 2)[0])
        self.eventually("the draft was reclaimed", lambda: self.stored_bytes() <= 3 * before)
        self.expect([1, 2], 3, 2)

    def test_a_job_that_was_given_up_for_dead_commits_nothing(self):
        job, owner = self.begin(1, 8)
        os.kill(owner, signal.SIGSTOP)
        try:
            self.eventually("the draft was reclaimed", lambda: self.stored_bytes() < MIB)
        finally:
            os.kill(owner, signal.SIGCONT)
        self.assertEqual(self.close(job)[0], ["io"] * RANKS)
        self.assertEqual(self.checkpoints(), {})

    def test_a_server_lost_before_the_close_is_made_good_by_it(self):
        servers = self.servers()
        job, _ = self.begin(1, 8)
        self.destroy(servers[1])
        self.commit(job)
        self.assertEqual(self.checkpoints(), {"state": [1]})
        self.destroy(servers[2])
        # Three servers of five are no quorum, so the checkpoint is read by its number.
        self.sheaf("export", "state", self.dir / "copy", "--checkpoint", 1)
        self.expect_in(self.dir / "copy", 1, 8)

    def test_a_server_lost_before_any_sync_is_made_good_by_the_close(self):
        servers = self.servers()
        job, _ = self.begin(1, 8, "unsynced")
        self.eventually("the ranks stored", lambda: self.stored_bytes() > 6 * RANKS * MIB)
        self.destroy(servers[1])
        self.commit(job)
        self.assertEqual(self.checkpoints(), {"state": [1]})
        self.destroy(servers[2])
        # Three servers of five are no quorum, so the checkpoint is read by its number.
        self.sheaf("export", "state", self.dir / "copy", "--checkpoint", 1)
        self.expect_in(self.dir / "copy", 1, 8)

    def test_a_server_that_restarts_before_any_sync_is_made_good_by_the_close(self):
        servers = self.servers()
        job, _ = self.begin(1, 8, "unsynced")
        self.eventually("the ranks stored", lambda: self.stored_bytes() > 6 * RANKS * MIB)
        os.kill(servers[1]["pid"], signal.SIGKILL)
        self.eventually("it was dead", lambda: not self.servers()[1]["up"])
        self.sheaf("up", ".")
        self.commit(job)
        self.destroy(servers[2])
        self.expect([1], 1, 8)

    def test_ranks_write_past_a_paused_server(self):
        servers = self.servers()
        os.kill(servers[1]["pid"], signal.SIGSTOP)
        self.addCleanup(os.kill, servers[1]["pid"], signal.SIGCONT)
        self.commit(self.begin(1, 8, "unsynced")[0])
        os.kill(servers[1]["pid"], signal.SIGCONT)
        self.destroy(servers[2])
        self.expect([1], 1, 8)

    def test_two_servers_lost_before_any_sync_fail_the_close_on_all_ranks(self):
        servers = self.servers()
        job, _ = self.begin(1, 8, "unsynced")
        self.eventually("the ranks stored", lambda: self.stored_bytes() > 6 * RANKS * MIB)
        for server in servers[1:3]:
            self.destroy(server)
        self.assertEqual(self.close(job)[0], ["io"] * RANKS)
        # A listing needs a quorum.
        self.sheaf("up", ".")
        self.assertEqual(self.checkpoints(), {})

    def test_a_file_stays_open_while_the_cluster_grows(self):
        whole, known = (self.dir / "cluster.toml").read_text(), self.dir / "known.toml"
        known.write_text(re.sub(r"\[\[servers]]\nid = 4\n[^[]*", "", whole))
        self.assertNotEqual(known.read_text(), whole)
        self.env["SHEAF_CLUSTER"] = str(known)
        job, _ = self.begin(1, 8)
        known.write_text(whole)
        job.stdin.write("write again\n")
        self.commit(job)
        self.expect([1], 1, 8)

    def test_a_close_that_cannot_keep_the_promise_fails_on_all_ranks(self):
        servers = self.servers()
        job, _ = self.begin(1, 8)
        for server in servers[1:3]:
            self.destroy(server)
        self.assertEqual(self.close(job)[0], ["io"] * RANKS)
        # A listing needs a quorum.
        self.sheaf("up", ".")
        self.assertEqual(self.checkpoints(), {})

"""The layer on a cluster that lists no aggregator, so that every job runs its own."""

import test_memory
import test_promises


class Memory(test_memory.Memory):
    # Enough servers for groups of the full width.
    server_count, aggregators = 10, 0

    def test_small_writes_that_must_rebuild_what_they_inherit_stay_within_the_limit(self):
        self.finish(self.gather(48, 24, "own")[0])
        self.destroy(self.servers()[0])
        self.stays_within_the_limit(48, 1, "touch")


class WideMemory(Memory):
    # Enough servers for groups of 16+2, whose windows are twice as large.
    server_count, aggregators = 20, 0


class Promises(test_promises.Promises):
    aggregators = 0

"""The layer on a cluster that lists no aggregator, so that every job runs its own."""

import test_memory
import test_promises


class Memory(test_memory.Memory):
    aggregators = 0


class Promises(test_promises.Promises):
    aggregators = 0

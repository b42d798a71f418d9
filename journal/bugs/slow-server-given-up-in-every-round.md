# A slow server was given up in every round

**Showed.** In a seed of `drafts`, one of three servers was full and another was slow. A close got `SHEAF_NO_SPACE`, although two servers had room.

**Found by.** The simulator.

**Cause.** The slow server's seal was late, so the manifest was stored again without that server, which found no room. The next round used the
server again, and gave it up again. That went on until the close was refused.

**Fix.** Once a round has failed without a late server, the attempt waits for its seals and races none.

**Test.** `a_late_server_is_waited_for_once_a_round_has_failed_without_it`, in `crates/core/src/durable/tests.rs`.

**Cost.** After such a round, a save takes as long as its slowest server. Not measured.

# A barrier waited for a rank 0 without descriptors

**Showed.** Rank 0's program held all its descriptors. Another rank wrote, and made a barrier with some ranks. That took seven minutes, and the close failed.

**Found by.** A tester of [the fix that brought it in](write-unseen-outside-the-barrier.md).

**Cause.** The writer must add to a count at rank 0, whose hub could accept no connection. To go on without that would let rank 0 read old bytes.

**Fix.** The hub keeps a spare descriptor. It gives that up for a connection that it cannot accept otherwise, and takes it again afterwards.

**Test.** `stored/barrier_waits_for_a_rank_without_descriptors`. `stored/barrier_waits_for_a_rank_whose_spare_descriptor_is_taken` shows what remains, and is expected to fail.

**Cost.** One descriptor in each process that has a hub.

**What remains.** The wait, if a lasting connection has that place already, or if the program takes it in the moment in which it is free.

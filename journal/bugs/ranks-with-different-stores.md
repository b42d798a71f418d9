# Ranks with different stores opened a file together

**Showed.** Rank 1 had another `SHEAF_STORE`, as with a folder that is local to each node. The open succeeded. The close failed, and a bulk write hung.

**Found by.** The outside review.

**Cause.** Only rank 0 looked at the store in an open.

**Fix.** One rank for each node and store looks for the draft that rank 0 has begun. If it finds none, the open fails on all ranks, and says why.

**Test.** `stored/ranks_with_different_stores_open_together`, in `testing/regressions`.

**Cost.** A gather and a reduction in each open. At a process's first open with each rank 0's node, one look at the store from each node.

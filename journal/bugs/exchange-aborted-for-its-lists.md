# An exchange aborted for its lists of runs

**Showed.** A collective read or write of cells that were dealt at random ended the job when a rank had 3 to 6 MiB left under `ulimit -v`.

**Found by.** A tester, which was a language model.

**Cause.** An exchange mapped its buffers before its first round, but its lists of runs grew unchecked.

**Fix.** The lists grow by reservations that may fail. A rank that lacks the memory sends an empty list, or takes the other's in parts and drops them, and the call ends with `MPI_ERR_NO_MEM` on all. To reserve the longest possible lists beforehand would have taken 32 MiB.

**Test.** `stored/exchange_of_uneven_cells_aborts_near_a_limit_on_memory`.

**Cost.** A list of more than 65,536 entries takes several messages.

# In atomic mode, a lock whose unlock was lost could stay for good

**Showed.** A rank's unlock failed. It then moved the shared pointer over a new connection, and other ranks waited for its lock. It was seen only in the hub's state, not in a job.

**Found by.** A tester, by reading.

**Cause.** The hub leaves a broken connection's lock to a rank that has come back, and only a lock or an unlock ended it then.

**Fix.** A move of the pointer ends it too. No rank makes one under a lock.

**Test.** `a_lock_whose_unlock_was_lost_ends_when_its_rank_moves_the_pointer`, in `bindings/mpiio/src/hub/state.rs`.

**Cost.** None.

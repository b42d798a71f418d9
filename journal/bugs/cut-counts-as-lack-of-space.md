# A cut counted as lack of space

**Showed.** In seed 20002977 of `jobs`, two of five servers were full and the coordinator was cut off for just under 20 s. The save got
`SHEAF_NO_SPACE` 0.1 s after the cut, although the other three had room.

**Found by.** The simulator.

**Cause.** A save's first write that meets a full server fails, so that space is reclaimed before groups are made narrower. All the time since the
first failure, the cut included, was held against the 12 s for lack of space. By the same rule, a cut of 12 s from the only servers with room got a save refused.

**Fix.** Space must itself have been lacking for 12 s. If a server was down meanwhile, the call gets the 24 s that outlast a cut.

**Test.** `a_cut_does_not_count_as_lack_of_space` and `lack_of_space_outlasts_a_cut_from_a_server_that_may_have_room`, in `crates/core/src/retry.rs`.

**Cost.** `SHEAF_NO_SPACE` comes after 24 s and not 12 while a server is down, and after up to 36 s if other errors came first.

# A save outwaits a dead job although room is back

**Found by.** The simulator, in seed 1666 of `drafts`.

**Showed.** One server is down and one is full. The save succeeds after 32.3 s, although the disk had room again at 7.8 s.

**Cause.** By the log, `outwait_silent_attempts` in `coordinator/src/reclaim/silent.rs` waits for a dead job's whole lease, and no write is tried meanwhile.

**Fix.** The wait also ends when other room comes.

**Test.** The scenario `room-returns`, in `testing/sim/tests/seeds.rs`.

# A save outwaited a dead job although room was back

**Found by.** The simulator, in seed 1666 of `drafts`.

**Showed.** One server is down and one is full. The save succeeds after 32.3 s, although the disk had room again at 7.8 s.

**Cause.** By the log, `outwait_silent_attempts` in `coordinator/src/reclaim/silent.rs` waits for a dead job's whole lease, and no write is tried meanwhile.

**Fix.** The wait [ends when any server has more room](../fresh-seeds.md).

**Test.** The scenario `room-returns`.

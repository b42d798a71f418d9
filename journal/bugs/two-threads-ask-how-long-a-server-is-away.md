# Two threads ask how long a server has been away, and one panics

**Showed.** While servers were killed, a node's leader panicked with "overflow when subtracting durations", and the save gave `SHEAF_PEER_LOST`. That breaks rows 19 and 26.

**Found by.** The recorded check, once: seed 8001, on `etcd-in-job`.

**Cause.** `away_for` in `crates/store/src/servers/remote.rs` read the clock before it took the lock. Another thread could put a later time there first.

**Fix.** The difference stops at zero. Other differences of times have not been checked for the same race.

**Test.** None. The cause is taken from the backtrace and the code, and the race has not been repeated.

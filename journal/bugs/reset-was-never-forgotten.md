# After one reset, a nonblocking call could not take more than ten minutes

**Showed.** Only by reading. Once any connection to the hub had been reset in a call, every later round of that handle failed if one rank took ten minutes longer than another.

**Found by.** A developer, reading the fix for [resets in nonblocking calls](reset-in-a-nonblocking-call.md).

**Cause.** The hub gives up on a rank that may never connect again. It did not note that the rank had come back.

**Fix.** A rank counts as away only while its newest connection is the one that was reset.

**Test.** `a_rank_is_away_only_until_it_has_connected_again`, in `bindings/mpiio/src/hub/state.rs`. No script waits the ten minutes.

**Cost.** None.

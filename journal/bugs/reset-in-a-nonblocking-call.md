# A reset in the middle of a nonblocking call failed that call and all later ones

**Showed.** Rank 1 waited for rank 0 in a nonblocking collective write, and its connection was reset.

**Found by.** The fix of [its twin](reset-of-an-idle-hub-connection.md), which left it.

**Cause.** A request could not be sent again, since the hub might have counted it.

**Fix.** Rounds have numbers, and the hub keeps the last one's result. A rank connects again and repeats its request, up to ten times. Only a rank that hangs up fails the others at once.

**Test.** The second case of `stored/reset_connection_fails_all_later_nonblocking_calls`, and `a_value_that_is_given_again_counts_once_and_gets_the_same_result`.

**Cost.** If a rank cannot connect again, the others wait 10 minutes for it, as for a late rank. A call that fails takes a second longer. Each call has one round trip fewer.
Locks and the shared pointer [were mended later](reset-in-atomic-mode.md).

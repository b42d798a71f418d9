# `sheaf recover` preferred one newer server to a whole backup

**Shows.** Back up, add a server, save, and restore as the guide says. `sheaf recover` succeeded, the backup was deleted within seconds, and `ls` listed checkpoints that could not be read.
One server of four that was not put back did the same.

**Found by.** A tester.

**Cause.** A recovery took the longest history, even if only one server had it.

**Fix.** It prefers a copy beyond which nothing can have been durable, by that copy's own list of servers (`CopySurvey::all_that_is_left`). The newer servers set their objects aside.

**Test.** `servers/recover_deletes_a_backup_from_before_a_server_was_added`.

**Cost.** See [the repair for clusters that have grown](recover-went-back-to-before-the-cluster-grew.md).

**Undone in part.** For a server that was not put back, the fix [lost a confirmed save](recover-dropped-a-save-that-one-server-confirmed.md). Such a server's copy is taken again, and the backup is deleted (`servers/recover_deletes_a_backup_beside_a_server_that_was_left_out`).

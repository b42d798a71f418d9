# An open file kept an old cluster file

**Showed.** After servers had been put into racks or had moved, the writes, reads and close of a stored file that was already open failed, though every server was up.

**Found by.** A tester of the operator's commands.

**Cause.** Its appender and its reader each had a copy of the client from when they were made, and no retry looked at the cluster file.

**Fix.** All that belongs to one rank's open shares one client (`coordinator/src/client/following.rs`). Any use of it reads the cluster file if the last look was 2 s ago, also between the tries of a step.

**Test.** `stored/open_file_cannot_write_after_racks_are_set` and `stored/open_file_does_not_follow_moved_servers`.

**Cost.** While it moves bytes, each open of each rank reads the cluster file every 2 s.
The fix caused two bugs: [descriptors ran out](edit-of-the-cluster-file-used-up-descriptors.md), and [reads stalled](hung-cluster-file-stalled-open-files.md).

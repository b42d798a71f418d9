# After a failed save and a good one, the job's reader kept the failed bytes (partly open)

The copy back and the stand-in have since gone, with the bugs that they left open: [a path is renamed or written in place](../renamed-or-in-place.md).

**Showed.** Under `SHEAF_PATHS`, a job had an ordinary file open for reading, or by a descriptor. One failed sync failed a save, and the next save succeeded.
The reader got the failed save's bytes, and what the descriptor then wrote was not in the file. f2a3dec does the same.

**Found by.** A tester of the clients.

**Cause.** Beside a descriptor, the draft is the file's own inode, and a copy has the name. The failed close left it so, and the next save began on the copy.

**Fix.** The leader of the failed close remembers it. If any rank still has a descriptor of that inode, the next open for writing by all ranks first moves the failed bytes to a new inode at the draft's path,
and gives the old inode the previous bytes and the name (`paths/src/stranded.rs`). No descriptor is moved, as in [an attempt that was undone](paths-descriptor-beside-a-reader.md).
If a descriptor has written since the failure, as the draft's size or time shows, that open fails once and says so, since those bytes cannot be told from the failed save's.

**Test.** `paths/reader_keeps_a_failed_save_after_the_retry`. By hand, one error or a kill at each call of that open left the file whole, and after an error a later save reached the descriptor.

**Cost.** One more word in a reduction of each open. After such a failure, two more copies of the file. If those cannot be made, as for lack of room, [one open fails](paths-retry-beside-a-reader.md) and says why.

## What remains

`paths/reader_is_left_on_a_failed_save` is expected to fail, and shows the first two of these. In each, the reader or descriptor stays on the failed draft, and nothing says so.

- The reader was opened during the failed save, or another of the job's handles is still on that draft at the next open. A draft with handles cannot be changed under them.
- The next save is by only some ranks, which cannot ask the others for their descriptors. Or there is none.
- A rank has opened another descriptor since the failure. That one is on the copy, and only one of the two inodes can have the name.
- The file has a second hard link or another owner, its rights or attributes have changed, or the draft has been moved or removed.
- Another job has saved the file meanwhile, or the next save reaches its directory by another path.
- The close failed before it could take the job's lock.

**Tried, and undone.** Two changes together gave the readers of both cases the good save, and each lost bytes.

- An open by only some ranks brought the descriptors back too, going by its own. Another rank had opened a descriptor since the failure, which was on the copy. What that wrote after the good save was not in the file, and nothing failed.
- The next writer refilled a failed draft that had only readers with the previous bytes, and joined it. That destroyed the failed save's bytes at the path where its close had said they were.
  They cannot get another inode there, as they do above, since the reader's handle knows the draft by that path and inode. Moving them to a second path has not been tried.

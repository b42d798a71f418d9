# On ordinary paths, a save failed where only one version fits

**Showed.** A file that grew from 8 to 14 MiB on a disk of 21 was not saved, nor were three files that were open at once. On a tight disk a dead job's draft failed each restart. MPI alone saves all these.

**Found by.** The outside review.

**Cause.** The previous file and a dead job's draft keep their room until a commit, as promises 12 and 13 say. Each open counted on all the room that was free.

**Fix.** A draft that is a new inode now claims its file's room, and a later file that does not fit beside it is written in place, with the notice.
So is a file that has no room beside a dead job's unsynced draft. That draft stays until the close, unless a write in place finds no room: the previous file is gone by then, and the new one would be lost too.

**Test.** `paths/files_that_are_open_at_once_fail_for_room` and `paths/dead_draft_beside_the_file_fails_each_restart`.

**Cost.** That restart is not protected, where it used to be refused. If the file system reports the lack of room only at a sync, as NFS may, a file that grows in place is lost with the error.
An open looks at each other draft that its process has open. A handle's writes in place that find no room are tried for 2 s in all. Not measured.

**Still open,** since two promises cannot both hold. The call fails, and all that was there stays whole.

- A file that grows could be saved only by destroying the previous one first (`paths/save_fails_without_room_for_two_versions`).
- If the new file alone does not fit beside the dead job's draft, that would have to go before anything replaces it (`paths/dead_draft_fails_each_restart`). A synced draft also still fails the open.

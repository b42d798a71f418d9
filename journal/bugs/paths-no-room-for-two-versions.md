# Open: on ordinary paths, a save fails where only one version fits

**Showed.** A file that grew from 8 to 14 MiB on a disk of 21 was not saved, nor were three files that were open at once. On a tight disk a dead job's draft fails each restart. MPI alone saves all these.

**Found by.** The outside review.

**Cause.** The previous file and a dead job's draft keep their room until a commit, as promises 12 and 13 say. An open cannot know how large the file will be, and counts on all the room that is free.

**Fix.** None. A file that grows could be saved only by destroying the previous one first. Two fixes for the other cases were tried, and undone.
A tester found that each let a crash tear a file that had been protected. The bug itself gives an error, and all that was there stays whole.

- A file with no room beside an unsynced draft was written in place. But that draft may be a living job's. A second job then tore the file, and the first one's close was refused (`paths/tight_disk_lets_a_second_job_tear_the_file`).
- Each draft claimed its file's room at the open, and a later file that did not fit was written in place. But a file that was only held open then took the protection from one that did fit twice (`paths/idle_file_leaves_another_unprotected`).

**Why no fix keeps the promises.** In each case the previous file, the dead job's draft and the new version do not fit together, so one of the first two must go before the commit.
Promise 12 keeps the previous file until then, and promise 13 the draft.

That leaves writing in place, which promise 13 allows with a notice. A lease on the draft would show, on a local disk, that its job is dead, and so avoid the first fault above.
It was not built, because it loses data with no crash at all: if the file grows into the draft's room, the write fails after the previous version has been destroyed. Nor does it help where there was no file.

If promise 13 let a restart that is short of room remove a dead job's unsynced draft, both restarts could succeed, and the previous file would stay whole.

**Test.** `paths/save_fails_without_room_for_two_versions` and `paths/dead_draft_fails_each_restart`, which are expected to fail. The two above hold again.

**Cost.** None.

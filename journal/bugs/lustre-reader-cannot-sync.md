# On Lustre, a reader could get a checkpoint that a power cut takes back

**Found by.** The work on [Lustre](../lustre.md), by reading.

**Showed.** A job died between its commit's rename and the sync. A restart through `SHEAF_FROM` got that checkpoint, which nobody had synced. This was shown with a preloaded library, and not on Lustre.

**Cause.** Syncing a directory there takes a new file. A reader who could not make one went without, and no reader synced `SHEAF_FROM` on any file system.

**Fix.** `SHEAF_FROM` is synced where that changes nothing. A reader who cannot sync looks at the turn (crates/store/src/folder/unsynced.rs). If the checkpoint's own save has that, and has no result, the read is retried and then gives `SHEAF_UNAVAILABLE`.
A dead job keeps its turn for ever, in an archive too. So a commit that is ten minutes old counts as durable. That rests on the server's own commits, and on the reader's clock.

**Test.** `folder/lustre_reader_gets_a_commit_that_nobody_has_synced`.

**Cost.** Such a reader lists two more directories. After such a crash, or for a new checkpoint whose `.work` is closed to him, he may have to wait ten minutes.

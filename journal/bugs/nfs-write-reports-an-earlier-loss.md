# On NFS, a close could commit writes that the server had refused

**Showed.** With a shim that plays NFS, a folder was full for a moment. The close of a stored file succeeded, and its checkpoint could not be read. The one before had expired.

**Found by.** Reading the code of [the index that was not written again](index-was-not-written-again.md). It has not been run on a real NFS.

**Cause.** Linux's client lets a `write` report that earlier pages were refused for lack of room, and then takes the error as told, so the next `fsync` succeeds.
Sheaf stored only the window of that write again, and trusted the sync for the others in the file.

**Fix.** On NFS, a file's sync fails once one of its writes has. A collective save writes its task again. A close fails, since the ranks no longer have the bytes.

**Test.** `stored/write_that_nfs_has_dropped_is_committed`.

**Cost.** On NFS, a close fails after any failed write to a file that holds other windows, even if none was lost.

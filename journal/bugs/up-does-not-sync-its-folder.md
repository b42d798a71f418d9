# `sheaf up` did not sync the name of the folder that it made

**Showed.** A trace had no sync of the directories above a new cluster's folder. By POSIX a power cut could take the whole cluster, although no file system that was tried lost it.

**Found by.** The outside review.

**Cause.** `create_dir_all` syncs nothing.

**Fix.** Writing a new cluster file now syncs every directory that leads to it.

**Test.** `servers/up_does_not_sync_its_folder`.

**Cost.** One sync for each level of the path, once for each cluster.

# A backup under a flat save had a torn `DIR/FILE`

**Showed.** `tar` read the half-written image in `.sheaf`, stored `DIR/FILE` as a link to that after the commit, and exited with 0.

**Found by.** The outside review.

**Cause.** Archivers remember an inode that has several names, and the image had its second name from the start. GNU tar remembers every inode if it is given several paths.

**Fix.** The image gets its second name only when it is sealed. If its time of access shows that it has been read before then, a copy is sealed in its place.
So it is if `inotify` shows that, which sees every reader on the coordinator's machine, also under `noatime`.

**Test.** `flat_file_is_torn_in_a_backup`, and `flat_image_that_a_backup_has_read_is_not_published`, in which no writer is replaced, and `flat_file_is_torn_in_a_backup_that_leaves_no_trace`.

**Cost.** A save that meets a backup [copies its image](flat-late-write.md). Each flat save holds one `inotify` instance while it writes, if it can get one.

**Still open.** `tar` with several paths, one of which holds `.sheaf`, on another machine, where reading leaves no time of access: `flat_file_is_torn_in_a_backup_from_another_machine`.
Many nodes can write an image only by a name, and such a reader of that name cannot be noticed or kept out. Copying every image would
put all of every flat save through one process, and would only move the window: on a shared file system the copy too has a name while it is written. `--hard-dereference` avoids it.

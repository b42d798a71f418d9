# Private files and directories became readable

**Showed.** A file of mode 0600 had 0644 after a flat save, an adoption or an export. A save to a directory of mode 0700 could be read by
any user while it was built.

**Found by.** The outside review.

**Cause.** Each replacement is a new file, and took the umask. Saves and drafts are built in `.sheaf`, outside the directories that guard
their file.

**Fix.** An export, and a flat image whose `DIR/FILE` not everybody may read, begin with mode 0600 and take the old file's group, access
control list and mode. The directories of a save or a draft are closed like those on the way to `FILE.sheaf`, before they hold any of its
bytes.

**Test.** `interfaces/private_file_becomes_readable` and `interfaces/save_to_a_closed_directory_is_readable`.

**Cost.** Each save makes two `statx` for each part of its file's name, and a flat one opens `DIR/FILE`. Not measured. A checkpoint stays
closed if the directory above it is opened later.

**The file's name** could still be read in `.sheaf/runs`, in the slot that announces a save. A colleague reads that slot if the turn's marker has been purged, and before he brings back a flat file, so mode 0600 will not do.
It is now closed by the same rule as the save's own directories, which he needs too. That costs a save one more `statx` for each part of its file's name.
The tests are `interfaces/name_in_a_closed_directory_is_readable` and `interfaces/colleague_cannot_read_which_file_is_saved`.
At first that failed saves where a file system refuses every change of mode, as a tester found: `folder/save_fails_where_all_files_have_one_mode`.

**Still open.** The run's other records take the umask, and a failed call's has its error, which may name the file: `interfaces/name_in_a_failed_saves_error_is_readable`. Closing those has not been tried.
A colleague may write a save's result, and its own ranks wait until they can read that. One group and one list cannot always let them in: `interfaces/two_groups_and_a_crash_lock_the_owner_out`.
And `.sheaf/files` confirms a name that is guessed, by its digest.

**Attacked.** An image that is copied before its commit is as private as the first. But [access control lists were not kept](access-lists-not-kept.md).

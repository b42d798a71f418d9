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
closed if the directory above it is opened later. A job's records in `.sheaf/runs` still take the umask. They have
names and attributes, and no cells. That is open, for lack of time: `interfaces/name_in_a_closed_directory_is_readable`. Closing a run's whole directory would keep
colleagues from settling its saves of other files, so each record needs rights of its own.

**Weighed, not built.** With a dead save's records set to 0600 by hand, a colleague's next save still worked. But he reads the slot if the turn's marker has been purged (`overtake_in`), and before he brings back
a flat file (`publish_again`), and a denial fails both. So a record needs the rights of the way to its file, which one group and one list cannot always express: `interfaces/two_groups_and_a_crash_lock_the_owner_out`.
A digest in the name's place would change what older builds read when they settle a save, and an outcome's message can have the name too. Either risks a team's saves to hide a name.
Left to try: give a call's slot mode 0600, and take a denial there for an announced save of an unknown file. The message of a failed save would still have the name.
That has not been tried. It also needs a new call in the folder's interface, since the one for private files refuses a file system without modes. And `.sheaf/files` would still confirm a name that is guessed, by its digest.

**Attacked.** An image that is copied before its commit is as private as the first. But [access control lists were not kept](access-lists-not-kept.md).

**Later.** What is open here has since had an attempt, which is [not applied](../unapplied-fixes.md).

# Anybody could read the draft of a private flat file

**Showed.** After `chmod 600 DIR/sea`, a stranger read what an MPI-IO job wrote to it, in `.sheaf/drafts/`.

**Found by.** A tester of the fix of [private files](private-files-became-readable.md).

**Cause.** A draft was closed only like the directories on the way to its checkpoints.

**Fix.** It is also closed like `DIR/FILE`: to all but its owner, and the group if that may read the file and there is no access control list.

**Test.** `interfaces/draft_of_a_private_flat_file_is_readable`.

**Cost.** One more open of `DIR/FILE`. Where a list shares the folder, only its owner can free a dead job's draft of such a file.

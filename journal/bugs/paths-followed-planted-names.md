# On ordinary paths, a member of the group could write or read the owner's private files

**Showed.** In a folder of mode 2775, a member put a link in place of a draft, and the layer copied his text over a private file of the job's user.
Or he renamed a private file to `sheaf-incomplete` just after its `mkdir`, and the layer gave it the folder's mode. Also, a close failed if the folder had been renamed.

**Found by.** The outside review.

**Cause.** Every call went by a whole path, followed links, and trusted whatever had the name.

**Fix.** All calls go through `entry.rs`, which starts at a descriptor of the file's folder and follows no link. Files are made only under free names. Each rank checks the inode
of what it copies from and to. The job's record names those inodes, so it is believed only if no other user can have written it. A new directory is made with the sticky bit
and without others' right to write, which no directory of the user's has, and only one with that mark is given the folder's rights.
MPI opens the draft by name, and at first a member could still redirect that by a link. So the layer adds `O_NOFOLLOW` to each open of a name in `sheaf-incomplete`.
A link in place of that folder leads MPI only to a name with the draft's random number, which no private file has.

**Test.** `paths/group_member_writes_into_a_private_file`, `group_member_gains_a_private_file`, `group_member_gains_a_private_folder`, `group_member_redirects_the_open_of_a_draft`, `close_fails_in_a_renamed_folder`,
and three tests in `crates/paths/src/tests.rs`.

**Cost.** One descriptor for each folder in which a process has a protected file open, and up to two more system calls for each name that is used. Not measured.

**Attacked.** A member could still redirect MPI's open after he had been shut out of the folder: see [the folder of drafts that stayed open](paths-drafts-stayed-open-to-a-group.md).
Reading found two more leads, which were not tried. A forged `.standin` could get a private file of the same size and time copied into a draft, and
a stranger's record under the name zero could fail the opens of a job that has no name.

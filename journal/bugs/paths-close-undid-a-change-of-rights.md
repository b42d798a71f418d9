# A close undid a change of rights

The copy back and the stand-in have since gone, with the bugs that they left open: [a path is renamed or written in place](../renamed-or-in-place.md).

**Showed.** Under `SHEAF_PATHS`, a `chmod 600` or a new attribute was gone after the close, if it had come while the job had the file open. There was no notice.

**Found by.** A tester.

**Cause.** Rights and attributes were copied once, when the draft or the stand-in was made.

**Fix.** The job's record has them as they were. Before the name goes from one inode to the other, what has changed in the first is changed in the second (`rights.rs`), and a commit looks once more after its rename.
Copying them all again would undo an `fchmod` by the job. If both inodes' modes have changed, the file gets what both allow.
If the change is one that the job's user cannot make, such as a `chown`, or a fault hides it, the close fails and its draft stays.

**Test.** `paths/close_undoes_a_change_of_rights`, `paths/close_undoes_a_change_of_rights_to_either_inode` and `paths/close_undoes_what_a_user_cannot_repeat`.

**Cost.** One more open and listing of attributes at an open, and two at a close. Not measured. The record has a new field, and mode 0600 if the file has attributes.

**Attacked.** A tester made the first version take rights from a file that a colleague had swapped in, up to setuid root. Nothing is now taken from a file that another user may have made,
and no setuid or setgid bit passes between owners. An attribute that was followed by `fchmod 444` failed the close. The tests are `paths/forged_stand_in_opens_a_private_file`,
`paths/colleagues_chmod_reaches_the_jobs_own_file` and `paths/close_fails_after_an_attribute_and_an_fchmod`. Where a file system has no times of birth, a `chown` of an open file fails even root's close.

## What remains

If the draft is another user's own inode, its stand-in is the job's user's. A change to that cannot be passed on, and is dropped: `paths/close_by_a_colleague_undoes_a_chmod`.
Failing the close was not tried. Root's `chmod` cannot be told from the job's own, which the file itself would have refused, and a failed close of such a draft [costs the file its owner](paths-crash-parts-links.md).
The same holds between such a job's first commit and its last close, when the copy has the name and the original is about to get it back: `paths/colleagues_last_close_undoes_a_chmod`.
The job's user cannot change the original, so the only other way is to leave him the file.

Two limits have no script. A `chmod` that changes nothing in the inode with the name leaves no trace, as when it takes back an `fchmod`.
And a lasting fault can drop a change that came just before the rename, or between a commit and the return of an original, since neither can be taken back for that.

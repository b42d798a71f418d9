# A checkpoint of a closed directory could be read as it expired

**Showed.** The owner closed a directory that had checkpoints. A stranger who watched `.sheaf/files/` read each as it was deleted.

**Found by.** A tester of the fix of [private files](private-files-became-readable.md).

**Cause.** Such a checkpoint was moved to the trash with the mode that it had.

**Fix.** It is first closed like the turn that it leaves. A colleague's checkpoint [needs more](colleagues-checkpoint-in-the-trash.md).

**Test.** `interfaces/expired_checkpoint_of_a_closed_directory_is_readable`.

**Cost.** Five `statx` and five `getxattr` for each expiry. Not measured.

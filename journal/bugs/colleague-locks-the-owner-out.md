# A colleague's save locked the owner out of his own file

**Showed.** A folder was closed to others, and shared by a default access control list. After a colleague's save, the owner's restart and saves gave `SHEAF_DENIED`.

**Found by.** A tester of the fix of [private files](private-files-became-readable.md), which caused it.

**Cause.** The colleague could not give the checkpoint the owner's group, so it was closed to all but himself.

**Fix.** Where there is a list, the new one names the owner and the group that could not be passed on.

**Test.** `interfaces/colleagues_save_locks_the_owner_out`.

**Cost.** One more `getxattr` for a private file. Not measured.

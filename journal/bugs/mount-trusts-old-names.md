# The mount trusts its old list of names for a second

**Showed.** Just after their saves, a new file `a` beside `a/b` was still a directory, and a new file `c%2Fd` had the bytes of `c/d`.

**Found by.** A tester, which was a language model.

**Cause.** `Store::find` answers from a list of up to a second ago, and the kernel keeps a directory's entry as long.

**Fix.** None yet. A lookup should first ask for the file of that very name.

**Test.** `interfaces/mount_trusts_old_names_just_after_a_save`, which is expected to fail.

**Cost.** None.

# The mount trusts its old list of names for a second

**Showed.** Just after their saves, a new file `a` beside `a/b` was still a directory, and a new file `c%2Fd` had the bytes of `c/d`.

**Found by.** A tester, which was a language model.

**Cause.** `Store::find` answers from a list of up to a second ago, and the kernel keeps a directory's entry as long.

**Fix.** If an old list shows a path as a directory or as another file, the lookup asks for the file of that very name, and takes a new list if there is one. The kernel keeps no entry.

**Test.** `interfaces/mount_trusts_old_names_just_after_a_save`.

**Cost.** Each directory in a path costs a request to the store at each open or `stat`, as the file itself always has.

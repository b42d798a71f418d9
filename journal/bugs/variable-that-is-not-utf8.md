# A `SHEAF_FROM` that was not UTF-8 was ignored

**Showed.** The restart gave `SHEAF_NOT_COMMITTED`, and a partial save succeeded with zeros in the place of what it should have inherited.

**Found by.** The outside review.

**Cause.** Any variable that was not UTF-8 counted as not set.

**Fix.** Such a variable counts as set. If it is `SHEAF_FROM`, `SHEAF_STORE` or `SHEAF_CLUSTER`, the join gives `SHEAF_INVALID`, and says to use a symbolic link.

**Test.** `folder/from_is_ignored_if_not_utf8`.

**Cost.** None.

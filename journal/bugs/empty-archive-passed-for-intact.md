# `verify` passed an empty archive

**Showed.** With a run's `SHEAF_FROM` in the environment, `verify`, `ls`, `digest` and `diff` answered for that folder when `--store` named another.

**Found by.** A tester, which was a language model.

**Cause.** `SHEAF_FROM` was applied to any store.

**Fix.** A command drops it if `--store` is not `SHEAF_STORE`, and says so whenever its answer comes from there.

**Test.** `folder/verify_passes_an_archive_that_lacks_the_file`.

**Cost.** None.

# A long path in the folder failed `sheaf ls`

**Showed.** With any path longer than `PATH_MAX` in the folder, `ls` listed nothing.

**Found by.** A tester.

**Cause.** It looked for checkpoints at every depth, and gave up at the first error.

**Fix.** It goes no deeper than the longest name that a file may have.

**Test.** `folder/long_path_fails_ls`.

**Cost.** None.

# An import of a file that is rewritten meanwhile commits a mix, and reports success

**Showed.** The checkpoint had the start of the old version and the rest of the new, and pushed out the last whole one. The help says that the input must not change, and the command has an error for that, which it did not give.

**Found by.** A tester of the operator's tools.

**Promise.** Rows 72 and 149.

**Cause.** The stamp is compared only before the bytes are read (crates/cli/src/import.rs:71), and not again before the commit.

**Fix.** After each batch that it copies, the import compares the length and the time of the open file. A change fails the call before its commit.

**Test.** `folder/import_of_a_file_that_is_rewritten_commits_a_mix`.

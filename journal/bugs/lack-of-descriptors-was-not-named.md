# A lack of descriptors did not name its limit

**Showed.** In a folder, a save failed with "Too many open files" and no advice. On servers, a process that could dial too few of them was told that the servers lack a quorum.

**Found by.** The sixth review, and the tests of descriptors.

**Cause.** Only a socket's error got the advice. `NoQuorum` only counts answers, and drops the reasons.

**Fix.** A file's error names the limit too. `NoQuorum` adds the advice if this process has lacked descriptors in the last 30 s.

**Test.** `folder/lack_of_descriptors_does_not_name_the_limit`, and `crates/catalog/tests/shortage.rs`.

**Cost.** None.

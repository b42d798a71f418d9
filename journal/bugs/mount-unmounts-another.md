# A mount that is stopped unmounts another

**Showed.** `sheaf mount DIR &` was run twice, and the first was stopped. The second ended too, and the directory gave "Transport endpoint is not
connected".

**Found by.** A tester of the operator's tools.

**Cause.** `mount_point` (crates/cli/src/mount/mod.rs) accepts a directory that is a mount of Sheaf's already. `run` unmounts by the path, which takes
the topmost mount.

**Fix.** A mount refuses a directory that has one of Sheaf's already. Two that start within the same few milliseconds can both pass that look.

**Test.** `interfaces/stopping_one_of_two_mounts_ends_the_other`.

**Cost.** One read of the table of mounts.

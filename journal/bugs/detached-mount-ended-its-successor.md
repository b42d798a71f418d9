# A mount that was detached ends its successor

**Showed.** A busy mount was unmounted with `fusermount3 -uz`, and a new one was started on its directory. Stopping the old process left the directory
empty.

**Found by.** A tester of the fixes to the operator's tools.

**Cause.** `run` (crates/cli/src/mount/mod.rs) unmounts by the path, whoever is mounted there by then. `has_own_mount` cannot see a detached mount.
Two mounts that one line of a shell starts pass it too.

**Fix.** A mount that stops unmounts its directory only if that still has its own device.

**Test.** `interfaces/stopping_a_detached_mount_ends_its_successor`.

**Cost.** One `stat`.

# `sheaf verify` denies a file that is read from `SHEAF_FROM`

**Showed.** With `SHEAF_FROM` set, `sheaf ls ocean` and `sheaf export` found the other run's checkpoints. `sheaf verify ocean` said "ocean has no
checkpoint".

**Found by.** A tester of the operator's tools.

**Cause.** `verify_all` (crates/coordinator/src/backend/folder/verify.rs) looks only in the store itself.

**Fix.** `verify` finds a file by the function that `ls` and `export` use. It leaves no note of damage in `SHEAF_FROM`.

**Test.** `folder/verify_denies_a_file_that_is_read_from_another_run`.

**Cost.** None.

# A save succeeds with an unreadable description

**Showed.** With `SHEAF_KEEP=1`, the read-back of the description gave `EIO`. The save succeeded at once, and a restart got `SHEAF_CORRUPT`. The older checkpoint stayed.

**Promise.** Row 1.

**Found by.** A tester of the core.

**Cause.** `read_back_description` in `store/src/folder/read_back.rs` treats an error as it does a timeout, and does not try again.

**Fix.** `EIO` is tried again like any error of a save, which gets `SHEAF_UNAVAILABLE` if it lasts.

**Test.** `folder/save_succeeds_with_an_unreadable_description`.

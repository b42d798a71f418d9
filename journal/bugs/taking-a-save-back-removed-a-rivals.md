# Taking half a save back removed a rival's save

**Showed.** A job failed after `H5close`, and [took its save back](h5close-before-a-failing-exit.md). Another job saved the file meanwhile, with success. The restart read the save from before both.

**Found by.** A review of that fix found the first cause, and the search for its twins the others.

**Cause.**

- `crates/file/src/regret.rs` checked that its checkpoint was the newest. Going back then read the file's record anew, and removed all that it found.
- The checkpoint was known by its number. Once one rank had gone back, a rival's save got that number, and a slower rank removed it.
- That number, or the version of an ordinary path, was read only after the close, when it could be a rival's.

**Fix.** The checkpoint is known by the run that has committed it, and a renamed path by its draft's inode. `go_back_from` is given the record that was checked, and the store removes nothing that is newer.

**Test.** `stored/taking_a_save_back_removes_a_rivals` has the first two causes.

**Cost.** None.

**Later.** [A rule](../refusing-in-place-of-guessing.md) has replaced some or all of this. Scripts that are named here have been [renamed or deleted](../changed-tests.md).

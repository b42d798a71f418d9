# A second open within a save destroys the last whole save

**Showed.** Two ranks opened a file apart. One wrote a header, closed, and opened the file again for its data, all before the other's first write. The job died while the other wrote.
The restart's command put back half a save as the previous version.

**Found by.** A tester of the fixes to the MPI-IO layer.

**Cause.** `end_earlier_save` in `crates/paths/src/closing.rs` takes the second open's write for a new save. It retires the copy and removes the replaced versions. The next copy is of the half-written file.

**Fix.** The layer cannot tell this from [two saves beside an idle handle](idle-handle-discards-whole-saves.md), so it keeps both copies.
The older one stays as `NAME.JOB.earlier` until the idle handles of other ranks have closed, and a restart names it.
If one of those handles comes to write, it was not leaked, and the restart's command goes back to the older copy (`crates/paths/src/earlier.rs`).

**Cost.** Beside a handle that another rank has leaked, a file takes room for a third version, until a write needs it.

**What remains.** If the job dies between the second close and the other rank's first write, the restart gets a notice and no refusal. That is also how two whole saves look.

**Test.** `paths/second_open_within_a_save_destroys_the_last_one`.

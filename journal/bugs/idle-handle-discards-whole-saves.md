# An idle handle has the restart discard whole saves

**Showed.** A job leaked a handle that wrote nothing, saved twice through others, and died between saves. The file was whole, but the restart was refused.
Its command deleted the file if the idle handle had created it. If one rank saved, it put back the version from before the job.

**Found by.** A tester of the fixes to the MPI-IO layer.

**Cause.** `Plan::conclude` in `crates/paths/src/opening.rs` lists the creator among the changers for good, and `ends_save` in `closing.rs` waits for it and for any idle handle of some ranks.
`Guard::leave` waits for every guard. So the copy never moves on.

**Fix.** A creator is idle until it writes. A close does not wait for an idle handle of its own ranks, which are known by their leader and their number.
If ranks that have closed a part write again, and no other handle is writing, a new save begins, with a new copy. The guard was [made anew](crash-in-place-goes-untold.md).
To wait for no idle handle at all lost: a restart would read the first of two ranks' parts with success.

**Test.** `paths/idle_handle_has_the_restart_discard_whole_saves`, `paths/crash_in_place_goes_untold`.

**Cost.** One more broadcast for each open, and one more change to the record for a new file. Not measured.

**What remains.** One rank's first save beside another's idle handle looks just like the first of two parts, so the copy stays from before it until the second save begins.
A file that must keep its inode, and one with a leaked handle that has written, keep their copy until that handle closes.

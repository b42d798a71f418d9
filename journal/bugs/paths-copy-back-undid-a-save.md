# On ordinary paths, a copy back wrote over a later save by the file's other name (partly open)

The copy back and the stand-in have since gone, with the bugs that they left open: [a path is renamed or written in place](../renamed-or-in-place.md).

**Showed.** A job's copy into a linked file's own inode met a fault. Another job saved the file by its other name, and its close succeeded. The first job's next try wrote over those bytes, and its close succeeded too.

**Found by.** A tester, who attacked [the longer wait for such a fault](paths-crash-parts-links.md#still-open). That had widened the gap from 1.1 s to 20 s.

**Cause.** The copy back looked for a rival's change only before its first try.

**Fix.** It notes the inode's version after each try, and goes on after a pause only if that is still the same. Otherwise the close fails with `MPI_ERR_FILE_IN_USE`, and says that the file has its new version.

**Test.** `paths/repeated_copy_back_undoes_a_later_save`.

**Cost.** After such a conflict the links are parted, and each name has its own job's save.

The fix first took a try's own change for a rival's if the fault had also failed `fstat`. An outage of 10 ms then tore the other name
(`paths/short_outage_in_the_copy_back_tears_the_other_name`, by a tester). A version that could not be seen is now not compared.

## A save within one try

That was still overwritten, as during a write that stalls. The version cannot tell that change from the job's own, and jobs that use different names share no notes.

**Fix.** The copy back holds a lock on one byte far beyond the inode's end, through all its tries (`crates/net/src/os/change_lock.rs`). Nobody waits for it.
A job that finds it as it copies the file, or commits, gets `MPI_ERR_FILE_IN_USE`. If two have committed already, the one without the lock keeps its own inode, with a notice.
A job whose draft is that inode sets its time before its first change, and then looks for the lock. So either it is refused, or the copy back sees the time and does not begin.

**Test.** In `paths/`: `slow_copy_back_undoes_a_later_save`, `copy_back_meets_a_save_by_the_other_name` and `two_copies_back_meet`.

**Cost.** A few more calls for a file with two names. A handle whose draft is the file's own inode makes one more `fstat`, and one more exchange among its ranks in its first collective change.
While a job is paused in its copy back, or until a shared file system has noticed its death, saves by the other names fail. So may an open for writing, or a read through such a handle.

## Without the lock

A file system may refuse locks, or a program may have locked the whole file. The copy then went on unseen.

**Fix.** Each try of such a copy marks the inode with an extended attribute (`crates/paths/src/change_mark.rs`). A copy back that finds another's mark does not begin, so its job keeps its own inode, with a notice.
A job whose draft is the marked inode gets `MPI_ERR_FILE_IN_USE`.

**Test.** In `paths/`: `slow_copy_back_undoes_a_save_without_locks` and `copy_back_without_locks_undoes_a_save_by_some_ranks`.
A tester found that the inode's version was read after the mark had gone, when it could be a rival's. It is now read first: `save_just_after_a_copy_backs_mark_is_undone`.

**Cost.** A few more calls for a file with two names. A mark outlasts a job that dies in such a copy, since a dead job cannot be told from a paused one. That crash has torn the inode, and parted one link, already.
Until the user removes the mark, a save by one of the other names parts that name too. If its draft is the marked inode it fails first: once, or each time if there is no room for a copy. The message names the attribute.

## Still open

Locks that are granted but do not reach all nodes (`paths/slow_copy_back_undoes_a_save_with_local_locks`). Or there is no lock, and the file can take no attribute.

**Tried, and undone.** Every copy back left the mark, with a lock or without. Each file system then has the cost above: after a crash in the copy on one whose locks work, a save by a second name no longer reached the third, which kept the old bytes.
Reading the mount's options, to mark only under `localflock` and its like, has not been tried, for want of such a file system.

A write through a descriptor, or by a program without the layer, asks for no lock, and can be overwritten as it can without Sheaf.

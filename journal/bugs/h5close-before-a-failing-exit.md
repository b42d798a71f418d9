# `H5close` just before a failing exit commits half a save

**Showed.** A model met an error after one of its two fields, and called `H5close`, `MPI_Finalize` and `exit(2)`. It had neither flushed nor closed the file.
The restart read `2 0` with success, where the last whole save was `1 1`. Without the `H5close`, or with it in an exit handler, nothing is committed. HDF5 1.10.8, 1.14.6 and 2.2.0 all commit.

**Found by.** A tester of the connectors.

**Cause.** `judge_hdf5_close` in `bindings/mpiio/shim/hdf5_closes.c` judges only closes within `exit` or `MPI_Finalize`. The guide's table has the same bound.

**Fix.** `H5close` still commits, but each rank remembers a save that was not flushed. If it then calls `MPI_Abort`, or exits with an error, before it has opened another file, it takes that save back.
The bytes stay as `FILE.incomplete` or as a draft, and the job says so. Ranks that do this at once take the job's lock on a path. In a store, each checks after its copy that the checkpoint is still the newest.

| option | why it lost |
| --- | --- |
| judge every `H5close` as the program's end | it [dropped the whole save](h5close-drops-a-whole-save.md) of a job that ended well |
| put off the commit until the exit | the program may copy the file next, or be killed hours later. No rank could then commit for all |

**Test.** `stored/h5close_before_a_failing_exit_commits_half_a_save`, `stored/save_left_to_h5close_is_taken_back_whole`.
`stored/h5close_commits_half_a_save_that_is_not_taken_back` shows what remains, and is expected to fail.

**Cost.** A whole save that was left to `H5close` is set aside too, if the job fails before its next open. Nothing tells the two apart.

**What remains.** The save stands if the job is killed, if the file has no earlier version, or if HDF5 is static and stripped. At first it could also [remove a rival's save](taking-a-save-back-removed-a-rivals.md).

**Why a save with no earlier version still stands.** Taking it back means removing the file. The code was read for that, and no change was tried.

- The take-back cannot tell a first save from one whose earlier version the program has deleted, or that has expired or given up its room. If that save is whole, a restart would find no file, and a model may then
  start afresh. `stored/save_left_to_h5close_is_taken_back_whole` demands that such a save stands, and its whole save makes the same calls to close and fail as the half one.
- On an ordinary path, a name changes only by a rename from a `.next` link, which a rival can make fail (`crates/paths/src/rivals.rs`). A removal has no such link, so a paused rank could remove a rival's confirmed save.
- A store can remove just what was `seen`, so there only the first reason holds.

One way that avoids both is a mark that fails the next open and names the unfinished file. That would be a new stored record.

**Later.** [A rule](../refusing-in-place-of-guessing.md) has replaced some or all of this. Scripts that are named here have been [renamed or deleted](../changed-tests.md).

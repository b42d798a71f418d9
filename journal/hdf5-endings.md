# The end of a program commits no unfinished HDF5 file

What this says of stripped programs has been [replaced by a refusal](refusing-in-place-of-guessing.md).

**Problem.** HDF5 closes whatever is open in `exit` and in `MPI_Finalize`, with the same calls as `H5Fclose`. [The first fix](bugs/hdf5-exit-committed-half-a-save.md) refused such a close
only after a status other than 0, and only if it found HDF5's shutdown flag. Four scripts still replaced a whole save with half of one: a finalize before the exit, an exit with 0,
a stripped static HDF5, and a `thread_local` destructor. And what was refused in a store was lost.

**Rule.** The burden of proof is turned round. Within the end of a program a close commits only on evidence that the file is finished: the status is 0, and either the file was flushed since
its last change, or the shutdown flag is found and shows that the program itself is closing it. Whatever cannot be seen counts against the commit. That is safe only because nothing is discarded:
the bytes stay as a draft, or as `FILE.incomplete`. `shim/hdf5_closes.c` has all of it.

## Options

| | |
| --- | --- |
| Commit if there is no earlier version | A restart would read half a first save in silence. Not built |
| Note whether the file is synced when the end begins | It misses what HDF5 only caches: a flush, a new attribute and a finalize would commit. It also misses an exit handler that writes. Not built |
| **Count every write since the sync, except one of the superblock alone** | Chosen. The close of a flushed file wrote nothing else, in the oldest and the newest format of HDF5 1.10.8 and with collective metadata. If another version does, the file goes to `.incomplete` |
| Wrap `exit` and `__libc_start_main`, to know the status in a `thread_local` destructor | The second has another signature on POWER, and would put the layer on every stack. So libc's `exit` on the stack with no status yet counts as a failure |
| Commit the draft under the other name | It needs no room, but each backend's commit would have to learn of renaming. Not built |
| Have all ranks copy the draft | Built first. In a folder with room for the save and not for a copy, every unfinished byte was lost (`stored/unfinished_hdf5_file_is_lost_without_room`) |
| **Have a draft of the other name follow this one**, as a reader's does, and commit that | Chosen. Both backends could do it already, and it needs no more room than a close |

A close by the program that is refused returns an error. One by HDF5 is told that it has succeeded, as before, since 1.10 crashes otherwise and hides the exit status.

**A refused `H5Fcreate` without symbols.** The first rule was that a created file in which nothing but a superblock was written replaces no HDF5 file. A test of a late refusal disproved it. I then guessed that its superblock
names no root group, but HDF5 writes 40 bytes of the extension and no superblock at all. So the rule is: at most 1 KiB a rank, and no signature. Since that is inferred, the close returns an error.
Only programs in which HDF5's open cannot be found pay for the look at the old file.

**Separate opens.** The first to end saved its own bytes, and ended the draft, so those that the others had buffered were lost (`stored/unfinished_hdf5_file_of_separate_opens_is_lost`).
Such opens now [store each write](hdf5-claims.md#separate-opens).
What they wrote after that was still lost, since ending the draft was the only way to keep them from committing half a file (`stored/writes_after_an_unfinished_hdf5_open_are_lost`).
An unfinished open now marks the draft's record as *abandoned*, and leaves like any other. Each close reads that mark, which costs it one look at the store. If it is set, the close fails, and saves the whole draft apart.
Opens that do so at once are rivals for `FILE.incomplete`. A loser tries again, unless two checkpoints have come since, of which the second must have its bytes.

| option | |
| --- | --- |
| The unfinished open waits for the others | Within `exit` it would hang a job whose other ranks wait for a message. Not built |
| The store refuses to commit an abandoned draft | A close that fails ends the draft, under the open that is just saving it apart. Not built |
| **A mark that outlasts its member, and that each close reads** | Chosen. A close that comes just before the mark commits, as any first close does |

**A trap.** Wrapping `MPI_Finalize` puts the layer on the stack, and the layer contains the very string by which it knows a static HDF5. It must pass over itself.

**Tests.** `stored/end_of_a_program_commits_or_discards_an_unfinished_hdf5_file` has 68 endings, and `stored/unfinished_hdf5_file_stays_in_sight_in_every_store` the three kinds of store.

# Provisional closes, deletes and unfinished files

## The problem

Three scripts gave a wrong restart with no error, on stored files and on ordinary paths.

| the model | the restart |
| --- | --- |
| reopens its file for each field, and dies | read `22221111`, and the last whole save was gone. Ranks that open in turn gave `21212121` |
| calls `MPI_File_delete`, creates the file, and dies | found no file |
| omits `H5Fclose`, and exits with 0 | read the older save |

In each, what the program meant shows only in how the job ends. So all three now leave something *undecided*, which the job's good end decides.

## Which close ends a save

| option | why not |
| --- | --- |
| refuse a close that keeps old bytes | many programs ignore the result of a close |
| whole once the bytes of the last whole close are rewritten | wrong from a job's second save on. The first close of a new file looks whole, with one field. The first close of the next save rewrites exactly that, and passes for its last. Every later save is then out of step |
| **the same, but closes that add bytes to the job's own save belong to that save** | chosen. `core/provisional` has the four phases |

The price is that the first save in several opens stays provisional until the next has rewritten it, or the job ends well. Nothing tells its last close from the one before.

An ordinary path has no record of who wrote it. So there a save that *begins* by adding bytes to another job's file is taken to continue that job's save.
It stays provisional, and if its later closes add nothing, the next save's first close can pass for its end. A stored file knows its job, and has this gap only within one.
So has a path whose first open is by all ranks, since they tell each other whether any has changed the file before.
A note after every close by some ranks would narrow it as far for paths, but would leave a directory beside each file of a job that saves one file for each rank.

## Knowing which bytes were written

| option | why not |
| --- | --- |
| count bytes | a header that every rank writes would make up for a missing field |
| gather every range | 490 million pieces do not fit on rank 0 |
| watch the system calls | ROMIO writes a gap's old bytes back |
| **list 1,024 ranges a rank, and tally the rest** | chosen |

The tally adds a hash of each range's end, and subtracts one of its start. Ranges that tile the file cancel to the tally of the whole, in any order.
So a dense save costs four more reductions of a few words at its close, and no gather. It also costs two hashes for each run beyond the first 1,024.
A byte that is tallied twice spoils the sum, which only leaves the file provisional. The time of a whole save was not measured against the earlier build.

## Where it is kept

A stored file has the state in its checkpoint's record, so that and the commit are one step. A second stored file as the note would have needed no new code in
the backends, but doubled each small close, and made ranks that close at once race for it. A pin on the last whole version would have been a second write too.
What comes later, a good end or a delete, is the checkpoint's *mark*. An open in a folder looks up one more name for it.

At first a provisional checkpoint did not count towards `keep`. Ordinary HDF5 tests then ended with three checkpoints in place of two. Now `keep` is only raised to the two or
three that are needed, and a good end lets the surplus expire. Going back also failed at first: the checkpoint that it reached had been provisional, and was refused in turn.

An ordinary path keeps a second name for the old inode. A whole close by the whole job writes no note, and its ranks remember it.

## Learning that the job has ended well

`MPI_Finalize` is too early: Python finalizes after an exception, and then exits with 1.

| option | why not |
| --- | --- |
| put `MPI_Finalize` off until `exit` | `MPI_Finalized` would have to lie, and `_exit` or `exec` would fail the job |
| meet at names in a directory, as for replaced versions | servers give the ranks no directory |
| meet in the catalog | two durable changes for each rank |
| **connect the ranks in a tree before MPI ends** | chosen. One mechanism serves every route, and a job with nothing undecided pays one reduction |

If some ranks may lack the layer, no collective call is safe. The rank that led the close then decides by its own exit. The alternative was to refuse the restart after every good run of such a job.

A late `nc_abort` leaves an unfinished file too, and at first stopped the restart. The program has asked for the older save there, so it no longer does.

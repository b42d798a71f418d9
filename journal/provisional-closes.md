# Provisional closes, deletes and unfinished files

[The mark](the-mark.md) has since replaced the sum of closes that this entry describes.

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

## A file that grows

A close that only adds bytes may end the save before it, or begin the next. The rule above takes it for the former. If that is wrong, every later save is out of step, and a mix passed for whole: `222233`.

**No rule can be right in every case.** Take a job that creates a file, closes it after each of the fields 0, 1, 2, 0, 1, 2, and is killed.

| the model | its saves | row 250 demands |
| --- | --- | --- |
| is steady | 0 1 2, and 0 1 2 | a restart from the second |
| gains a field, and writes it first | 0 1, then 2 0 1, and the start of 2 0 1 | a refusal |

Both can make the same calls with the same bytes at the same times, so any rule gives both one answer. All that is left to choose is which histories to accept.

| option | verdict |
| --- | --- |
| accept each rewriting, as before | a wrong restart for any model that gains a field and writes it first, in any job |
| accept none after an addition | never wrong. But a steady model's first job would need a person after any kill, even between saves |
| **accept only the steady model's history: a file begun empty, whose next save repeats the same closes in order** | chosen. A digest of the closes shows it. What is left is exactly the pair above |

After any other addition the file stays provisional until one close writes all of it, the job empties it, or the job ends well. The next job starts in step again.
So a model that gains a field and writes it *last* now needs `sheaf accept` after a kill in that one job, where it restarted by itself.

The version that is kept still follows the likeliest reading, and the refusal says that it too may be a mix. To keep a whole one under every reading would take a version for each close that has added bytes.
Keeping only the version from before the growth would be safe, and would cost the far commoner model a whole job's progress.

An ordinary path has no record of who wrote it. If only some ranks open it, and none has written it before, it may hold another job's save or the start of this one's. An addition then leaves it in doubt too.
That refuses a steady model whose ranks write adjoining parts of a new file in turn, in its first job. A note after every close by some ranks would spare it, but would leave a directory beside each file of a job that saves one file for each rank.

## A reader without MPI-IO

A flat file and an ordinary path show each provisional close at their name. After a crash, a restart that read by serial netCDF or by Fortran's `read` got the mix.

**No design can keep it from every reader.** Once a close has returned, its job may read the path by a program that Sheaf has no part in: a static one, or one started by `ssh`. That must see the close (rows 34, 47 and 50).
Let all the machines lose power just before that read. The close is durable, and nothing of Sheaf's runs again. So the same program, started later by the same user, makes the same system calls on the same files, and gets the same bytes.

| attempt | why it fails |
| --- | --- |
| leave the whole version at the name, and redirect the job's own opens to the provisional one | the job's helpers without the layer would silently read the *old* save while all is well, and so would a `cp` or a `rename` between closes |
| make the name a link that dies with the job, as into `/proc` | other machines cannot follow it, and a missing file means a cold start |
| have a watcher put the whole version back | a loss of power, or the batch system, ends it too |
| take away the right to read | the job and its restart are one user |
| **refuse in the reader, wherever the layer is loaded** | built. That covers a model's own restart, which is the read that does harm |

The open succeeds and its descriptor is replaced by one that can only be named, so reads fail. Had the open failed, a model that looks for its restart by `fopen` would have started cold.
Each file that a process with the layer opens for reading costs one `readlink` in `/proc`, and one `access` for each of `SHEAF_STORE` and `SHEAF_PATHS` that is set. Nothing is allocated unless Sheaf keeps something beside that file.
Direct system calls are not seen.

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

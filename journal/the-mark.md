# The mark: closes are never added up

This replaces the phases of [provisional closes](provisional-closes.md).

## The problem

A model may write one save in several opens, and no call says which close is the last. Version 0.3.0 added closes up, and called a file whole once they had rewritten the previous save.
Each model that broke the sum got another flag. A script then ran 28 styles of saving through every kill and exit, and 456 of its 2,631 histories went wrong.

## The options

A model of the rules, in Python, ran 43 styles in about 10,500 histories.

| | the sum | a mark, with the sum at a good end | the mark as built |
| --- | ---: | ---: | ---: |
| wrong restarts that a rule could avoid | 1,756 | 2 | 0 |
| no new enough save kept | 216 | 104 | 52 |
| refused, although the newest was whole | 1,540 | 2,655 | 2,097 |
| of those, after a good end | 0 | 126 | 0 |
| of those, a model with one open (of 567) | 0 | 168 | 33 |
| most versions at once, with the newest | 3 | 4 | 3 |

A mark that ends with its job lets 1,047 restarts go wrong, since the next job's first close looks clean. The 52 are one style, which empties and writes twice in each save. It goes back to its job's start.
Publishing only at a good end loses a job's work at its time limit. Calling each close a checkpoint only renames the wrong answer.

The real system now passes all 2,631 histories.

## Where the state lies

**A stored file** has the job's closes in each checkpoint, with the numbers of the two versions that are kept. Expiry spares those while the newest is in doubt. The record still says "rewriting" in
the old field, so 0.3.0 refuses it too. What 0.3.0 left provisional is in doubt and marked, and none of its versions is called certain.

**A path** is in doubt while its `.whole` exists, as before, so a user needs no command of Sheaf's. To settle it renames that version, since removing it could destroy the only whole save.
The mark is a note of its own. A job takes that away as soon as its closes would clear it, and puts it back before an unclean one. So neither a good end nor the user has anything to do for it.

Doubt must follow the inode. Three ways were weighed:

| | |
| --- | --- |
| list the directory's notes at each open | quadratic with a file for each rank, and blind to other directories |
| an attribute that is itself the doubt | not every file system has attributes, and the user could no longer settle with `mv` |
| **a link named by the inode, and an attribute, which only lead to the notes** | a stale one is harmless. It fails if the notes are removed, or a copy drops the attribute |

## Every rank's word

Under srun, ranks that have opened no file together cannot tell whether all have the layer, so a collective call could hang. None of these was built:

| | why not |
| --- | --- |
| a nonblocking barrier in `MPI_Finalize` | a late rank cannot be told from one without the layer, and a pending collective cannot be withdrawn |
| PMI's own store | three protocols, of which two lie inside MPICH |
| a port that follows from the step's name | every job would listen and connect, and a node's name need not be its address |
| the last rank to exit settles for all, by notes | it cannot see other nodes' disks, and nobody clears up after a rank without the layer |

`MPI_Finalize` is a barrier in both MPIs. So a rank that needs the word makes a directory before it, and all look for that after it, at the same moment. They leave their addresses there, and build the usual tree.
Other jobs pay one or two failed looks for each rank. If the barrier or the directory is missing, the file only stays in doubt.

## Wrong guesses

- The hook on `rename` at first saw the layer's own renames, and so settled a file at its second close. It now goes by the caller's address.
- A write that found the disk full was tried again whenever the free room had grown. That also repeated writes which nothing could help, so it now happens only before a deleted file would go.
- The ranks' notes were small files, which a full disk refused. They are links now.
- Settling before going back was simpler, but a going back that failed would then have had an effect.

## What it costs

**Refusals.** A model that saves in several opens needs a person after every kill, also between saves: about a third more refusals of a whole file, by the table. A model with one open pays only after an
error exit, and then always if HDF5, netCDF or PnetCDF made the close. That holds for every such file that the job has written.

**Room.** A file in doubt keeps two earlier versions whatever `keep` is, and they stay after a good end until the next commit. A path keeps its replaced version during the next save. All that is not in doubt yields to a write.

**Time.** 150 closes of a small file by one rank, in memory, on a loaded machine. The times of three alternating runs overlap, so the counts say more.

| | 0.3.0 | now |
| --- | --- | --- |
| a path, one open a save | 706 to 809 ms, 71,387 calls, 749 syncs | 559 to 901 ms, 70,655 calls, 749 syncs |
| a path, three opens a save | 598 to 846 ms, 75,749 calls, 954 syncs | 606 to 843 ms, 78,059 calls, 759 syncs |
| `segments`, one open a save (two runs now) | 6.5 to 7.7 s, 487,112 calls, 7,124 syncs | 6.7 and 7.7 s, 492,615 calls, 7,272 syncs |

Each close also takes one more small collective call.

**Code.** The rule itself is shorter, but the whole is longer than before: the trail, the error exit, the meeting and the order of freeing are new.

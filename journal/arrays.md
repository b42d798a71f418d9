# Arrays, and where their description lives

A restart on another grid asks for arrays by name, so a checkpoint must say what it holds. That list
has to commit with the data, be the same on all ranks, be bounded, and belong to the very checkpoint
that is then read. The figures are from one rank on a machine at a load of 80 to 120, with a debug
build: [results/arrays.txt](results/arrays.txt).

## Where the list is kept

| place | |
| --- | --- |
| a second file | two commits, and a crash between them |
| a header in the image | an export would describe itself. But `sheaf ls` would need aggregators, a plain write could overwrite it, and ranks would still need a way to agree on it |
| **the checkpoint's record in the catalog** | chosen, [at first](#the-list-left-the-catalog) |

This was decided by argument; only the last was built. The list is a part of the call's `Intent`, which
the tree already compares, so a disagreement is found as any other is, and is told as the first array
that differs. It commits in the same compare-and-swap as the checkpoint. It costs room in the catalog,
so it is limited to 48 KiB, and to 512 KiB for all that a file keeps. That is checked at the first
save, so that a model does not find out at its hundredth.

Arrays lie in the order of their names, so ranks may list them in any order, and without padding, so
a whole save covers the file and inherits nothing. If the list changes, offsets move, and inherited
bytes would land in the wrong array. Such a save therefore inherits nothing.

## Reading the checkpoint that was described

A rank cannot make its pieces until it has the list, so a load is two calls. A number is not enough to
join them, because a file can be removed and the same number saved again. The first call gives the
attempt that saved the checkpoint, which never recurs, and the coordinator checks that before it moves
a byte of the second. Checking afterwards would have been simpler, but other bytes would have been in
the caller's memory by then. The extra call took a median of 16 ms. If the newest checkpoint expires
between the two, the load starts again.

Python's file object makes every read in that way. It holds nothing in the catalog, so a forgotten
notebook cannot fill the servers, and the price is `Expired`.

It first had one buffer of 256 KiB. HDF5 seeks back and forth, so reading 200 small datasets took 1.3 s,
against 5.1 s with no buffer. Keeping the last 64 such blocks made it 0.13 s.

## Rows are pieces

A block becomes one piece for each row, with its address in memory, and everything below is unchanged.
Short rows were the worry. Saving 67 MB, as the median of six saves after the first:

| cells in a row | in place, ms | packed by numpy first, ms |
| --- | --- | --- |
| 1,024 | 501 | 484 |
| 128 | 216 | 289 |
| 16 | 278 | 286 |
| 4 | 218 | 426 |

The machine's noise is larger than any effect, but packing was never clearly ahead. What short rows do
cost is memory, at 24 bytes each, and the first save: 685 ms for the two million rows of the last line.

## Order is not converted

NetCDF stores every array in C order, and shows Fortran's with the axes reversed. With that rule, a
numpy cube saved in one order and loaded into the other would come back transposed with no error. So
the order is stored, and must match. Fortran can ask for C's order by name.

## Launchers

Under MPICH 4.0.2 and Open MPI 4.1.4 the heat solver runs with `SHEAF_CLUSTER` alone, also as two jobs
at once, which must not be taken for one. Slurm's variables have been tested only by setting them by
hand.

## The list left the catalog

The record's room was divided by the number of checkpoints kept, so keeping 50 refused 560 variables. A read also copied the list into its run's record, which is how
idle jobs once filled the catalog. The limits are now 65,536 arrays and 16 MiB of attributes. These places were reasoned about, and the last was built.

| place | |
| --- | --- |
| a field of the manifest | repair would carry it for nothing. But maintenance and every restart would read 16 MiB that they do not need |
| a segment of its own | repair would rebuild it like any other. But it is one more file and sync in a small save, and no rank could save it again |
| in a folder, the description as before | a save reads several descriptions, and `ls` holds all of them |
| **a second blob in the manifest's object** | no further file or sync. A repair reads it beside the manifest, and counts it in its batch |

A partial save reads its base's list, in order to compare layouts. A digest in the record would spare that, at the price of a hash that is part of the format.

**Through the tree.** A message has at most 8 MiB, and a leader encodes an outcome once for each rank. So a summary or a list of over 256 KiB is only announced, and
its receiver fetches it in pages (`sheaf/paging.rs`). A leader fetches one child's at a time. Pages as collective calls would have needed no new message, and 80 calls for a long list.

**One status for all.** The list is no longer in the recorded outcome, so a rank that learns the outcome from the catalog lacks it. That rank refuses the next call, and so
finding a checkpoint that has arrays ends with a call that does nothing else. At first `load` left that call out, since its read serves as well. But then a Python rank, which finds and
reads in two steps, made one call more than a C rank of the same job. A test that plays both caught it. So every restart of arrays has one more short call.

**Wrong guesses.** A folder takes 8 MiB of zeros in a manifest for a hole, and an attribute can be just that. An error that quoted two attributes whole was too long to record. And the
arrays' metadata was a sorted vector, into which 65,536 unsorted names would have moved 77 GB.

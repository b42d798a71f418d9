# Ranks list only their own arrays

## The problem

The guides told each component of a coupled model to be a job with a file of its own. With saves in the background and `keep` 2, one slow or failed
ocean save left the atmosphere with steps 3 and 4 and the ocean with 1 and 2. No step was whole, and every load had given `SHEAF_OK`.
One file was possible, but every rank had to list every component's arrays. Separately, a scalar was saved from rank 0 without a look at the others,
so a seed of each rank's own came back as rank 0's.

## Where an array lies

Arrays lie back to back by name, so a rank cannot compute its offsets without the other ranks' lists.

| option | calls for a save | why not |
| --- | --- | --- |
| agree on the list, then save | 2, always | each call records an outcome, and small saves are already several times as slow as their peers' |
| pieces relative to their array, translated by the leaders | 1 | the summary, the census and the fingerprints all work on offsets |
| **guess, and call again if anyone guessed wrongly** | 1; 2 when lists first differ or change, and [once 3](many-small-variables.md) | chosen |

The first two were reasoned, not built. A rank guesses its last arrangement, or that all ranks list what it does. The root compares a digest of each guess
with the arrangement that follows from the merged inventory, so a wrong guess can cost a call and never a byte. Ranks need not have the same cache.

The call that hands the inventory back is recorded as a success that saved nothing. A rank that has lost its leader reads that record without the
inventory. It must not take that for a commit, so a save counts only if its report names the attempt that saved it. Such a rank returns
`SHEAF_PEER_LOST`, as the others do from their next call.

## Cells that nobody holds

Counting cells shows whether an omitted array is covered, since overlaps are refused anyway. To name a missing cell, or to fill the gaps, takes the complement
of all ranks' boxes.

| option | why not |
| --- | --- |
| holes that read as the fill value | every reader, the mount and inheritance would need to know, and `flat` needs real bytes |
| the root computes the gaps, and one rank fills them | land is about 30% of an ocean, which is too much for one rank, and the root's list has no bound |
| **every rank takes all boxes out of its own share of the array** | chosen. Boxes travel in pages of 2,048, and arrays with the same boxes are surveyed once |

8,192 ranks with one box each take five such calls for each kind of grid, once. A rank's gaps are pieces that all point at 1 MiB of repeated values.

## Replicated values

Each rank hashes its replicated arrays with XXH3-128, since this guards against mistakes and not against crafted collisions. The root remembers which arrays
the job has saved by name, type and shape, and not by file: models that put the date in the file's name would otherwise have only first saves, and lose
all of them once rounding had made two ranks differ.

## A second person's test

1,020 saves from Python on two to five ranks, in both formats and on servers, changed their blocks, holders, types, halos and fill values at random. Each rank chose for itself whether to save in the background.
Every outcome and every cell matched an oracle. So did a Fortran model with a rank that lists nothing, and a NaN as a fill value.
Two things follow from the rule and may surprise. If all ranks list an array, its gaps are inherited and not filled. And if one rank misspells a name, only the lack of a `_FillValue` gets that refused.

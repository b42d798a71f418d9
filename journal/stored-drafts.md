# One draft protocol for stored files

Promise 12 says that a close which succeeds has committed, and has nothing of a dead job. [Drafts](folder-drafts.md) broke
it in three ways. They told jobs apart by a launcher's name and a date. A flat file had an engine of its own, in which
only a job's last close committed. And each close counted for `keep`, so eight ranks on `MPI_COMM_SELF` pushed out every
earlier checkpoint with copies of one that was half written.

## No clock

A job's name is now random, so a draft under that name is never a dead job's, and the dates have gone from the record. But
a job uses the name again for each open of the file. Two kinds of draft could stay under it, and spoil the later opens:

| what is found | before | now |
| --- | --- | --- |
| a draft with a member that has lapsed | the open joined it, and its close failed | the open ends it, and begins another |
| a draft that another job's commit has outdated | each open got a draft of its own, so the second to close failed | the same |

The old members then get `PEER_LOST`, also one that had nothing left to commit. Two other ways were only reasoned about.
Moving the old draft on to the new checkpoint would commit its members' writes over another job's without a conflict.
Going on to a second name fails when the first becomes free again, since the job's opens are then split between the two.

One date is left, in the hint that a collective save is in progress. It decides only how long another save waits.

## One protocol for every format

A flat file now has the same draft as `segments`, and each close copies it into an image. That deleted `FlatAttempt` and
the directory `.sheaf/open`. The cost is that every byte is written twice, the second time by one process.

Eight ranks write 1 GiB to ext4 on one virtual machine, with debug builds. Seconds from the open to the end of the close:
the median and the range of five runs in turn, and then the close alone. Other work kept the load at 67 to 134 on 32 cores.

| | opened together | each on `MPI_COMM_SELF` |
| --- | --- | --- |
| flat, the old engine: the ranks write the image | 3.3 (3.1-3.8), 0.1 | 3.2 (2.3-8.2), 0.2 |
| flat, copied one window at a time | 2.7 (2.2-4.0), 1.8 | 4.3 (3.3-8.3), 3.6 |
| **flat, copied eight windows at a time** | 2.3 (2.2-2.6), 1.4 | 4.2 (3.1-5.1), 3.4 |
| `segments` | 0.9 (0.8-1.3), 0.05 | 0.8 (0.7-1.2), 0.15 |

The noise is large: an earlier series on `MPI_COMM_SELF` gave 1.2 for the old engine and 2.3 for the copy. So on one machine
the copy costs between nothing and twice the old time, and flat is 2.5 to 5 times slower than `segments`. **The copy does
not get faster with more nodes**, as the old engine could, and it was not measured on a parallel file system. It goes at
0.3 to 0.8 GB/s here, so a file of hundreds of gigabytes belongs in `segments`. Having the aggregators copy would cure
that, but needs a collective call in the close.

A close copies nothing if the file has its bytes already. Members that close at once used to race, which for a flat file
would be a whole copy each. So the first claims the copy with a file in the draft, and the others wait for as long as it
shows life. The claim is only a hint: the commit is decided as before.

The warning that another program has replaced `DIR/FILE` used to compare dates, to keep quiet in a folder that was copied
without its hard links. It now warns there too, until the next save.

## Closes that count once

A draft's commits have consecutive numbers. Each checkpoint records how many just below it were earlier closes of its
draft, and replaces those. Reading one of them gives `EXPIRED`.

| option | why not |
| --- | --- |
| Commit the same number again | Committed checkpoints never change |
| Add the replaced numbers to the expired ones at once | Those must all be below the kept ones, and going back would have to take them out again |
| Keep the count only in the draft | A job that dies between a commit and the removal leaves a directory that would count from then on |

## Bugs

- A damaged description of the newest checkpoint gave `CORRUPT` to an open that empties the file, and to a close. A draft's
  base now has its number too, and the simulator's two excuses are gone. The number alone was not enough: in seed 11324 of `segments` the file
  was removed, saved again under that number, and damaged. So the directory must also have a file that the base's attempt wrote, or none that the base
  lacked: the first rule alone failed 9 of 12,000 seeds, in which that file was purged too. Only a
  base that was damaged before the open is still known by its number alone, and that draft inherits nothing.
- On servers, a close whose swap had lost its race took itself for one that may have committed, and waited for a quorum without limit.
- Sharing flat drafts would have made a close loop for ever on a file that had appeared at `DIR/FILE`, because it took every
  conflict for another member's. That was found by reading.
- When a member ended a draft in a folder, another's next write retried for 25 s and then said that it could not make a directory.
  The new scenario found it. The write now gets `PEER_LOST` at once.
- A wrong guess: the base's number could be the file's highest whenever the draft inherits nothing. On servers, a commit between
  an open's two steps and then a `sheaf rm` made the close skip a number. Three of 5,925 seeds of `drafts` found it.
- The new field took the memory for decoding a hostile record just over its bound. Lists now grow by half instead of doubling.

## The simulator

`closes`, `segments-closes` and `flat-closes` have a check of their own. Every write has its own place in the file, so the
file says whose bytes it has. Their opens store segments by themselves. Collective saves to a draft that is shared are
tested only through MPI.

The check was at first stricter than the promises, in three ways. It now allows just these:

- `ESTALE` from the sync of a rank's write fails that write, and so the draft. The sync may have dropped bytes that the rank no longer has.
  At any other call, the open, the sync and the close must all succeed.
- A small cluster that has just started may refuse a call with one server out, as promise 7 says.
- After a loss of power everywhere, the last job has a new name, since no job outlives that.

# A review of layouts, the one restart, and the read-back beside the transfer

A tester who wrote none of these ran real processes on 3eb8f0e5, and compared every byte with a model in numpy. The machine's load was 100 to 300.

## What was found

**A restart undid what a server knew of its failed disk.** A server whose disk fails drops its open objects, and forgets what it has read back. It did so only in memory.
Its next boot resumed those objects, and trusted the receipts of their reads. Blocks that the disk had lost were thus committed, and the loss of one other server
made the checkpoint unreadable. The script `restart_after_a_disk_failure_trusts_earlier_reads` shows it. It holds without the restart, and on 09a346f2.

A failing disk can take no note of its failure, so the rule asks for good news: reads count in the next boot only if the server has listed them as it wound down.

| rule | late calls in `timed-roll`, which kills servers without end |
| --- | --- |
| every receipt of a read counts, which is the bug | 6 of 150 seeds |
| reads get receipts only on winding down | 21 and 23 of 150, on two commits. Each seal waited for its object to be read again |
| **other receipts serve for the seal, and the read-back reads those stripes again** | 18 of 300. Its test allows 20 |

A mark outside the disk, such as in the machine's memory, could let reads outlive a kill too. That was not built.

**A restart of all servers can still give `NO_SPACE`.** `restart_of_all_servers_leaves_no_room_for_a_save` had left the list of open bugs. It failed in 4 of 6 runs before that fix,
and in 6 of 8 with the second rule of that table. Three of the other runs missed. Two servers must read all that they hold before they answer the seal, and the rebuild of their shares fills the disks meanwhile.
It is listed again.

## What held

| trial | amount |
| --- | --- |
| Saves of random boxes, lists of blocks, maps and plain pieces: 0.3 to 160 MB, up to 200 arrays and 22 nodes, partial, compressed, `flat`, on servers, and some by 09a346f2 | 2,313 |
| Restarts by other layouts and ranks, also with ghosts, overlaps, or one array of many | 3,175 |
| Of those, with a rank paused, or a server or aggregator killed, during the call or just after it | 122 |
| Overlaps of one cell or byte, all refused | 746 |
| Exports, each with a `verify`; reads through MPI-IO | 251; 200 |
| A shuffled map of 24 million cells, on 4, 20, 18 and 3 ranks | an aggregator took 126 MB, and at most 190 in any trial |
| Slow saves with one to three restarts: an old or torn copy of the folder, receipts cut, flipped or deleted, objects cut or gone, spoilt writes, disks of the guide's size. Then another server was stopped, and all was read | 36 |
| The recorded check: seed 70613 for 100 s on all backends, and seed 70647 for 70 s on two, with the second rule | 8,286 calls, and no promise broken |

No power was cut in the slow saves, and no trial had over 22 nodes.

## Tests that ask for less

- **The simulator's excuse for rot** now covers any rot in a synced object of the save itself, whether or not that had been read. It follows from reading beside the transfer, and so does a longer time in which rot goes unseen:
  from each stripe's read to the commit. But it is wider than it need be, and it would have excused the first find. It should ask whether the stripe had been read in that boot.
- **`no_crash_breaks_a_promise`** passes over resumed objects. That is right, since nothing is promised for them, and another test covers their seals.
- **The late refusal** is named by its cause in place of one seed. It has a test of its own for what it must not name, and excuses nothing.
- The others in [changed-tests](changed-tests.md) for these three rewrites are as strict, or stricter.

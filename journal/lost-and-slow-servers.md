# What a lost or slow server adds to a save

## The problem

On 16 real servers, a save of 16 GB took 3.8 s. A server that lost power or was cut off added up to 10.6 s, and one
whose disk did 5 MiB/s added 3.9 s. The targets are 6 s and 1 s.

## Where the time went

`sheaf-sim --scenario lost-server` gives each disk a rate, and times a save in virtual time. Writers move a late
stripe elsewhere, so the transfer lost under half a second. The rest came after it:

1. **The seal waited 4 s for a silent server**, however long that had been silent.
2. **The seal waited for a crawling disk.** A server drops the abandoned writes in its queue, but up to 32 have been
   given to the disk, which is 6.4 s at 5 MiB/s.
3. **A server that was back was rebuilt whole.** The coordinator's link to its last life broke on the manifest's
   write. The server then counted as down for 100 ms, in which it was not even asked to seal. We had not guessed this one.
4. **Rebuilding** reads eight stripes for each one lost: over half the checkpoint, on 16 servers.

## What was built

- **A late seal is hedged** (`coordinator/late_seal.rs`). When parity covers the servers that have yet to answer,
  they get as long again as the others took, at least 200 ms, and half of what a rebuild is expected to take. Then
  their parts are rebuilt while the seal stays outstanding, and the first to succeed counts. A whole round of
  sealing and confirming follows a rebuild, so promise 1 rests on what it did before.
- **A broken link is dialled again** before its server counts as down for a seal or a confirmation.
- **A rebuild** keeps up to eight groups going and skips intact ones. It used to wait for batches of four.

Seconds added to a simulated save of 16 GiB that takes 3.2 s, with the first two changes switched off and on:

| the server | when, s | before | after |
| --- | ---: | ---: | ---: |
| is cut off | 0.4 | 4.7 | 1.1 |
| loses power | 1.3 | 5.1 | 1.9 |
| loses power | 2.7 | 6.0 | 3.2 |
| loses power, and is back at once | 0.6 | 2.8 | 0.7 |
| loses power, and is back at once | 2.6 | 2.4 | 2.2 |
| does 5 MiB/s | | 0.7 | 0.7 |
| does 5 MiB/s, in a save of 4 GiB | | 1.6 | under 1 |

The simulator did not reproduce the 10.6 s or the 3.9 s. Its crawling disk had worked off its queue by the end of
the longer save. `make test` runs the shorter one, with bounds of 2 s and 1 s. Seven of eight seeds break those
without the changes.

Real processes on one busy machine agree. With 16 servers and a debug build, a save of 1 GB took 0.9 s. With a server
paused about half way (`sheaf bench --fault pause-server`), it took 5.2 to 5.4 s before, and 1.4 to 1.5 s after.
Each is three saves.

## A disk that turns slow in mid-save

All those figures were for a disk that was slow from the start. On real machines, one that turned slow 3 to 4 s into a save added 4.5 and 5.4 s.
The hedge worked, but by then the server had most of its share, so the rebuild was as large as for a dead one. Yet all of that share was on the
disk already. The seal was only waiting behind 32 writes that had since been sent elsewhere.

| option | |
| --- | --- |
| a fixed depth of 4 | A distant disk, with 50 ms to answer, would do 80 MB/s. By reasoning |
| give no write while the oldest is overdue | Alone it oscillates: when the queue has drained, all that waited are let in at once. By reasoning |
| **that, and a depth that grows only while it is used up and writes are quick** | Built, in `server/disk_queue.rs` |

With 16 GB to 16 servers, where a healthy save takes 5.3 s ([every call](results/machines/slow-disk.txt)):

| seconds added | before | after |
| --- | --- | --- |
| the disk turns slow in a save's first second | 0.6, 1.2, 1.5 | 0.2, 0.2 |
| 2 to 3.7 s into it | 4.5 | 0.7 to 1.0, in seven saves |
| healthy saves, in three alternating runs | 5.2 to 5.5 in all | 5.1 to 5.4 in all |

No save had to rebuild any more. A disk that turns slow in the very last second was not tried. It should cost up to 2 s.

**A wrong guess: that a slow write means a slow disk.** [A reviewer](review-5.md) saw that writes are also slow behind another job's restart, whose reads
wait in the same queue. The depth would have fallen to four, against some hundred reads. Writes now always get as many places as reads have. That has a unit test, and was not measured.

## Options that were not built

| option | why not |
| --- | --- |
| watch the servers during the transfer | It hides the 4 s only behind a transfer that has 4 s left, and does nothing for a crawling disk. The hedge needs no diagnosis |
| rebuild during the transfer | The servers are the limit in both, so the time would mostly move |
| pull lost stripes from the ranks again | It reads an eighth as much, and would remove most of what is left. But it is a second way to rebuild, lost parity needs its whole window, and the target is met without it |
| seal segments as they finish | It was slower ([domains.md](domains.md)), and a silent server's sealed parts must be rebuilt all the same |
| do not wait a fence's lease for a server that is down | Promise 5 needs the wait: a server that the coordinator cannot reach may still hear the old aggregator. A lost server revokes no grant, so that wait was not among the costs |

## Limits

- Only the seal is hedged. A server that falls silent after it, or holds only inherited parts, still costs 4 s.
- There is no hedge if too few servers would be left for full groups, or in a round that has already found a part lacking.

## One silent node

An aggregator that could not reach one node used to lose all its grants, and then had to prove itself on one task.
Failed tasks are granted first, so that was usually one which needed the silent node again. Now it loses only the
grants that need the node, and tries it with one cell at a time beside its other work (`core/plan/unreachable.rs`).

In `--scenario silent-node`, one node of eight is cut off from the aggregators for 18 s. Its own bytes take 1 s. In
twelve seeds, the save ended 1.4 to 4.4 s after the cut before this change, and 1.4 to 2.0 s after it since.

## Room for a hedge

Racing a late read of inherited parts against their rebuild filled the other servers' disks, and the one rebuild that was needed then failed
(`servers/rebuild_beside_a_slow_reading_fills_the_disks`). Such a hedge now begins only once each other server has twice its share of the room.
Until then the slow server is waited for, and the others are asked again every so often. The factor of two is by reasoning.

The room is not part of a probe's answer, which must never wait for the disk. It has a request of its own, sent only when the hedge is due.
A server that is away is not covered: its parts must be rebuilt anyway unless it returns.

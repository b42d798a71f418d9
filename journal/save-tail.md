# Overlapping a save's tail

## The problem

[At 55% of the real load](where-the-time-goes.md), a server was lost at 40 s. 99% of the bytes were stored at 75 s, and the last slow node ended at 119 s.
The rebuild began at 135 s and took 21 s. In another save, a disk that stalled at the seal cost 11 s. At a sixteenth, nearly all of a rebuild took 4.5 s,
and the few tasks that pulled from the slow node took 4 s more.

## Why the seal waited

This is read from the code and the recorded request times. The real runs were not repeated for it.

- **Each late answer began the wait anew, and made it longer.** The last server got as long again as the question had taken, and a thirty-second of the transfer.
  If a disk answers after a stall of 6 s, the next one is given up at 6 + 6 + 3.7 s. The rebuild did begin 15.6 s after the seal, and one disk was logged as hung.
- **A hung disk passed for a restart.** Its link is closed, so the request found a broken connection, and the disk's return counted as a new boot. While servers
  restart, the read-back goes in 32 requests to each, one after another. That makes the 6,713 requests and 3 s of the other save.

## What was built

| name | the change |
| --- | --- |
| early | From 4 s on, the coordinator probes the servers every 2 s. One that has failed for 8 s is lost. Once half of the nodes have been done for 2 s, aggregators for which the schedule has nothing rebuild the segments that they wrote (`coordinator/dispatch/tail.rs`) |
| spare | A node that ends far behind the median one is *slow* (`core/plan/senders.rs`). Its segments are rebuilt from parity, early or not, and the aggregator on it gets no rebuild for 4 s |
| soon | The wait for a late server runs from when seven in eight have answered, and later answers leave it alone. A rebuild from the ranks adds at most 1 s to it for each late server. A hung disk is no restart |

No rule of durability has changed. An early copy takes its segment's place before there is a manifest, so `MakeDurable` seals, reads and confirms it as it would the original.

An early rebuild is tried once, has no rival, and is withdrawn when the transfer ends. So it can neither fail a save nor hold it up. It begins only if the other servers
take full groups and have twice the room for it and for the rest of the save, and never once the save has lacked room.

## What the simulator showed

The scenario `tail` has 25 servers, 16 nodes and groups of 16+2. One node is five times as slow as the others, and takes 53 to 58 s where the servers need 29.
These are the seconds from the end of the transfer until the save was durable, in one seed each. Without a fault that takes 0.3 to 0.4 s.

| fault | aggregators | before | early alone | spare alone | soon alone | all |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| a server is lost after a third | separate | 2.8 | 2.4 | 3.0 | 2.8 | **0.6** |
| | in the job | 2.5 | 2.6 | 3.4 | 2.5 | **0.6** |
| a disk stalls for 20 s at the seal | separate | 7.3 | 7.3 | 8.1 | 6.8 | **7.0** |
| | in the job | 6.1 | 6.1 | 6.1 | 5.4 | **5.3** |
| that, and another for 3 s | separate | 19.8 | 19.8 | 10.1 | 19.9 | **10.5** |
| | in the job | 8.6 | 8.6 | 8.3 | 8.6 | **8.1** |
| a loss and a stall | separate | 19.7 | 16.5 | 10.0 | 15.8 | **7.1** |
| | in the job | 7.6 | 7.6 | 7.6 | 7.7 | **6.0** |

The transfers took the same time within 0.2 s. "Before" is the same build with the three changes switched off.

**A wrong guess: that rebuilding early is enough.** Alone it gains nothing, because the slow node's own segments are left, and they were what took longest.
Sparing that node alone even costs up to 0.9 s, since with 25 servers nearly every group has a lost stripe, and parity reads all of those.

**Another: that an idle aggregator's work is free.** At first each began as soon as it was idle. In `uneven`, where all nodes end within a second, that made
four of six transfers with a hung server 0.2 to 0.4 s longer, and sent up to 0.6% more. Hence the 2 s.

## Other options

| option | why not |
| --- | --- |
| seal and confirm finished segments during the transfer, so that a stalled disk has only its last parts to rebuild | A confirmation counts only in the round that commits, since a disk may be lost after it. A stalled disk confirms nothing, so its whole share must be rebuilt or waited for, however much is sealed |
| a second dispatch beside the first | It would not know which aggregators are idle, and its failures would count towards a refusal |
| probe over links of the probes' own, so that no task avoids a server for a short stall | This was built first. It takes a descriptor for each server in rank 0, and an attempt probes over its usual links anyway whenever no task has ended for 2 s |
| race more late servers than parity covers, from the ranks | Most of those are only the last of many, and each adds a whole share to the rebuild |
| begin a race anew when one of two late servers answers | It would have saved about 2 s in the third case. But the race may be nearly over, and nothing says how near |

## What is left

- **A stalled disk still adds 5 to 7 s with 25 servers**, against a target of 5. The race begins after 1.5 s, and the rebuild takes 3 to 4.5 s, in which the servers' links need about 2.5.
- A server that comes back empty, or has lost its last writes with its power, answers the probes. Its parts are rebuilt only after the seal.
- In an exchange no cell is one node's, so no node counts as slow, and nothing is rebuilt early.

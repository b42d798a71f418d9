# The rounds of a restart overlap

## The problem

At 4 TB the servers stood nearly still for a third of a restart on another grid ([the measurements](where-the-time-goes.md)). There were three causes.

- A file with more pages than the nodes can keep was read in rounds, and each round was a barrier. All waited for the last task, and then for merges, probes and surveys.
  The first user's load has about five pages a node on 512 nodes, since pages are joined from uneven cells and are not full. So a little more or less decided between one round and two.
- A separate aggregator's queue had its own node's tasks first. So all served their own nodes, and then all served the others, each over one link of about 120 MB/s.
- Nothing was read until all of a round's pages were merged and surveyed.

## The options

Only the last was built. The others were set aside on arithmetic.

| option | |
| --- | --- |
| a page of 8 bytes a piece | the load would fit in one round. But offset, length and holder need about 80 bits if the size must be known beforehand, and the next larger load would have its waves back |
| survey all rounds first, and gate a fixed list of tasks | every page is merged twice, and the start gets slower |
| two large rounds that overlap | half of the memory is spent on the round that is being surveyed or drained |
| **rounds of one page a node, of which five are live, in one dispatch that grows** | a node may lag four rounds before it holds anybody up, and the first reads wait for one page a node |

`coordinator/planner/rounds.rs` gives out tasks as others end, and counts each pass's bytes as before. These changes go with it:

- **A pass has a range.** A rank used to refuse any pass earlier than its newest, which would now drop another round's bytes in silence. It compares only passes whose ranges meet.
- **Surveys are errands.** They run beside an aggregator's two tasks. In a queue they would wait for a task of ten seconds, and their times would spoil the usual pace.
- **A keeper drops the page that is farthest in the file.** The one that was asked about longest ago is often a live one, which was surveyed ahead.
- **A task has one taker**, the node that wants three quarters of it or more. The schedule treats that as it does a save's source, so a separate aggregator serves its own node and another at once.
- **Locality is weighed over the whole restart.** A node may read more than its share of one round, since blocks of a variable do not end where rounds do.

## Measured

The simulator's scenario `waves` has a sixteenth's machines: 32 nodes and 25 servers, of which any two nodes run at a quarter of their speed for 20 s.
Times are virtual seconds from the end of the first task, with the part of them in which under a quarter of the servers were busy. Each is one seed, and each line includes the changes above it.

| | separate, 4 pages a node | separate, 8 pages | in the job, 4 pages | in the job, 8 pages |
| --- | ---: | ---: | ---: | ---: |
| before | 112; 19% | 135; 29% | 77; 12% | 106; 23% |
| rounds that overlap, surveyed one after another, and takers | 87; 7% | 104; 11% | 78; 6% | 98; 12% |
| all live rounds are surveyed at once, and only the first is probed | 87; 7% | 94; 5% | 75; 5% | 90; 11% |
| not kept: a task has at most two thirds of the windows, and slow aggregators give no help | 85; 7% | 90; 6% | 78; 9% | 92; 14% |
| not kept: an aggregator whose node lags reads for no other, such a node is raced later, and a node of the job gets no help | 86; 7% | 89; 6% | 76; 7% | 89; 11% |

The servers need about 68 s. Separate aggregators are held by their own machines, each of which carries three nodes' worth of bytes. On three more seeds the fourth line took them from 94, 94 and 99 s to 88, 92 and 90.
The fifth line also has later changes to hedging and to lost tasks, with which the third took 91, 96, 77 and 99 s. On one more seed it was slower, at 95 s against 90. Neither of the last two lines has run on real machines. Commit f1ce6345 has both.

With real processes on one machine, 15 restarts of 900 MB in four layers with holes, and with 1.6 or 2.3 million pieces a node, got every byte right. Servers and aggregators were killed or paused in 13 of them, or nodes and ranks were paused or cut off.
The simulator's regrid scenarios now draw restarts of many rounds, with updates and all their faults.

## Wrong guesses

- That one round ahead is enough for surveys. Beside full servers a probe and a survey took as long as a round, since each waits for its slowest node, and so the waves were back.
- That a slow node of the job gains from help. Its bytes arrive through its own cores whoever reads them. A helper has one link to it where its own reads have 25, so the helper's tasks starved, and were then raced.

## What is left

A survey on a slow node can take as long as one of its tasks, and its round waits for that. The last seconds belong to a node that has been slow, and only a larger share of the servers early on would shorten them.
On virtual machines, a sixteenth through separate aggregators ran steadily from 5 s, and was 95% done at 100 s. But it took 149 s, where the run before the change took 137, since one machine lost 63% of its time to the host.
A quarter of that machine's link was wasted: its aggregator read 2.9 GB for other nodes while its own was far behind, and nine of its node's tasks were raced while they moved. The table's last line is aimed at both.
The protocol has changed, since a pass has a range. A segment that spans several rounds has its index read in each.

# A restart on another grid goes by segments

## The problem

A gathered save is stored by writer, and a restart on another grid went by ranges of the file. So every window took a sliver from
every writer's segment, and every task opened every index. With 1,024 interleaved nodes read by 768, that was 11.2 bytes read for each
restored, and 149,000 opens a GB. Gathering was turned off above 1,024 nodes for that reason.

Reading each segment once, on one node, ends that. It raises three questions: who wants a segment's bytes, how they get there, and what
becomes of layers and holes. Only the chosen answers were built. The others were set aside on arithmetic, for N nodes with P pieces each.

## Who wants which bytes

| option | cost | |
| --- | --- | --- |
| the reader of a segment fetches all lists in its hull | N × P pieces a node: a segment's hull is the whole band | no |
| a relay holds the lists of its group, and is offered every extent | √N × P pieces a node. Cirrus-9 on 512 nodes: 23 million, 550 MB. A cache of them thrashes unless all readers keep in step | no |
| bytes go to the owner of their range, which passes them on | no lists move twice, but bytes cross the network four times once relays are needed | no |
| **each node keeps the merged lists of one page, and is asked** | P pieces a node, and one more round trip a window | yes |

A page has at least 16,384 pieces, because each page costs every node a letter or two: the 1,024-node case has about a dozen pages and not 768.
It has at most 524,288, and a file with more is read in rounds. Pages are built when first asked for, so they are no state that a fault can lose.

## How bytes travel

Going straight, a node has N links, and 8 MiB shared among 1,024 nodes makes messages of 8 KB.

| option | |
| --- | --- |
| rounds in lockstep, as in a classic all-to-all | one slow node holds up all, and a task cannot be redone alone |
| tasks for a column of writers and a group of readers, which pull from caches | the √N tasks of a column must run at once, and redoing one reads 1/√N of the file |
| **relays that put whatever is waiting into one message** | tasks stay independent, so the schedule treats them as any other |

Bytes then cross the network twice. So a node sends straight to up to 16 nodes for which one window has 128 KiB or more.

Three deadlocks were found on paper. A relay holds bytes while it waits for another node's memory, so relayed bytes have a budget of their own.
An offer waits for lists that pass through the same relays, so each kind of letter has its own turns. And a straight letter can wait on its link
behind one that is to be relayed, so it must not take a turn of the last leg.

## Layers and holes

Letting each task subtract the newer layers would have every task open every index of those, which is quadratic again. Layers are painted in the
ranks' memory instead, the oldest first, after a pass of zeros unless the oldest layer is known to be dense. A barrier between passes is not enough:
a revoked task may still be sending old bytes. So a rank refuses any pass earlier than the newest that it has taken.

## A leader's memory

Windows and letters had budgets from the start. Pages, and the answers that relays and keepers hold, had only a sum on paper: three pages of 13 MB,
twice that while each was merged, and one answer of up to 400 KB for each link. None of it was in the node's `MemoryPlan`.

| option for pages | |
| --- | --- |
| a share of their own | the plan has 11 MB to spare. Three pages of that size would read Cirrus-9 in five rounds, and not two |
| varints, merged from the sorted lists | about 9 bytes a piece if it must be bounded beforehand, and a slower search |
| room for only one or two | a node that stands in for two failed keepers would merge a page anew for each offer |
| **16 bytes a piece, in a buffer out of `parcels`** | a scattered restart needs few parcels. The pool of buffers counts pages with all else, so idle buffers make way |

The census has counted a page's pieces, so the keeper reserves its 8 MiB at most before it lists any, and sorts in place. Listings cut pieces where
ranks overlap, which would exceed the count, so the parts are joined again. Answers have 8 MiB in four budgets, since relays wait for keepers,
and offers for lists.

What is still arithmetic: one batch of listings for each page that is being merged (131,072 pieces, about 1 MB), about 40 bytes for each rank
that has pieces in it, and the head of one waiting request for each link and kind of letter.

24 nodes saved 5.4 GB in pieces of 300 bytes, and 18 read it back with a million pieces each, as a node of Cirrus-9 has. That is two rounds of full pages.
Two keepers were paused for 10 s meanwhile, and then the same job read again. Promise 6 allows such a node 420 MB. One run each, on a very busy machine:

| | the fullest node's peak, beside its data | bytes read: with the pause; without | processor s a GB, without |
| --- | ---: | ---: | ---: |
| before | 233 MB | 1.22; 1.02 | 13.8 |
| after | 214 MB | 1.25; 1.02 | 13.6 |

So that run did not break the promise before, either. Both peaks include the rank's own list of 16 MB. Nearly all of the time goes by the piece, at 4 µs each.

## Cells that exceed a page

A call has at most about 16,384 cells. So 16 TB in pieces of 1 KB has a million pieces in each, and silently went by ranges. Such cells are now
cut into equal parts and counted again, up to four times. Projecting that job found this. No run had.

## Separate aggregators

They read by ranges, because only a leader could send letters. Now an aggregator sends its letters straight, and the leaders keep the pages as before.
It has a link to each node for saves anyway, and relays would make every byte cross twice. The root introduces the leaders to each other through
deputies, when a restart first needs that. The limit of 1,024 interleaved nodes for such clusters went with this.

## What still goes by ranges

- Up to 16 writers. Slivers are then half a megabyte, and ranks can fill shared windows on their own cores.
- A read of one window or less, and one in pieces of under 256 bytes, so many that a single cell exceeds a page.
- MPI-IO, whose leaders have no memory between tasks.

## Measured

One idle 32-core machine played all nodes, with one rank each and storage in memory. Three quarters as many nodes read, with other cuts, and every
byte was checked. The old and the new code ran alternately. The first pair has the range of three runs, and the others are single runs.

| nodes that saved | | s | bytes read for each | opens a GB | mean read, KB | processor s a GB | the same, on the same grid | between nodes | new connections |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1,024, all in turn at 8,138 bytes, read at 10,851 | by ranges | 11.8-12.4 | 9.3-9.7 | 121,000-127,000 | 73 | 149-151 | 5.5-5.8 | 1.00 | 127,000-135,000 |
| | scattered | 1.7-1.8 | 1.00 | 1,015 | 1,000 | 24-25 | 5.1-5.5 | 1.06 | 22,300 |
| the same, read at 9,973 | by ranges | 10.9 | 9.3 | 121,000 | 73 | 145 | 5.8 | 1.00 | 133,000 |
| | scattered | 3.7 | 1.00 | 1,015 | 1,000 | 55 | 5.5 | 1.93 | 41,800 |
| 1,056, 32 across | saved by exchange | 3.0 | 1.00 | 137 | 8,316 | 51 | 23 | 1.00 | 27,200 |
| | scattered | 1.3 | 1.00 | 2,028 | 500 | 33 | 5.2 | 1.16 | 16,300 |
| 256, on 24 servers | by ranges | 0.76 | 1.95 | | | 21 | 5.6 | 0.99 | 4,500 |
| | scattered | 0.66 | 1.01 | | | 20 | 5.4 | 1.02 | 6,700 |

The save on 1,056 nodes took 0.30 s instead of 5.1, and no byte left its node.

The aim was three times the processor time of a restart on the same grid. It is 4.5 to 4.7 times in the first case, and 10 in the second. Across these
runs the time follows the new connections, at about 2 ms each, and a node has only 2.7 MB to set against them. The restart on the same grid
is also a job's second call, and dials nothing.

A profile of a whole all-to-all run on 256 nodes (a save and three restarts, on a busy machine) had no peak: 18% for the first touch of memory, 13% for TLS, 5% for `malloc`,
32% for the rest of the kernel. A job's first restart on another grid took 47 processor s a GB, and its second, which dials nothing, 22. So the 2 ms
are not all the handshake's, and they are paid once: about 0.2 s on a node of Cirrus-9, beside a minute. Nothing was changed, and the aim is still missed.

| considered | |
| --- | --- |
| one link for both directions | a link stops reading while it waits for memory, so replies would wait behind requests, and two relays could deadlock |
| taking a certificate that equals our own unchecked | saves two of a handshake's four verifications: an estimated 0.2 ms of the 2 |
| three legs | half the peers at 768 nodes, but every byte crosses once more, which costs more at any real size |

## Wrong guesses

- That the first case is an all-to-all. 1,024 × 8,138 is nearly 768 × 10,851, so each writer has bytes for few readers, and most go straight.
  The second case was added for that reason.
- That a band with many owners is interleaved. With 4,096 nodes whose bytes lay side by side, scattering took 63 processor s a GB against 26 by ranges,
  and gained nothing. What counts now is how many segments meet one offset.

## Hulls are not enough

On [64 real nodes](rehearsal.md), Cirrus-9 in order took 189 s scattered and 81 s by ranges. Every node has bytes of every variable, so all hulls overlap,
but a node has 6.6 MB in each window that it meets. The root now reads three indexes first, and scatters only if a segment has less than a sixteenth of each.
That choice has not been timed on machines. Shuffled, the slivers are 480 KB, and 236 KB at full size, and are still scattered. Ranges may be faster there too.

# Growing to 8,192 ranks, and on paper to 100,000

## One machine, measured

`bench/scripts/crowd.py` on a quiet 32-core machine: 256 aggregators, 32 servers and 8 GB of Cirrus-9, with
default settings ([raw](results/scale-one-machine.txt)). Each case was run once.

| | 1,024 ranks, 64 nodes | 8,192 ranks, 512 nodes | target |
| --- | --- | --- | --- |
| three saves, s | 6.1, 15.5, 22.0 | 8.5, 16.5, 19.0 | 1.5 times: they are 1.41, 1.06, 0.86 |
| restart, s | 4.0 | 6.1 | 1.54 times |
| threads | 6,102 | 22,211 | 25,000 |
| memory, GiB | 31.8 | 46.2 | 64 |
| joining, s | | 2.1; or 9.9 with starting the processes | 30 |

**Those ratios say little.** The machine's disk took about 1.5 GB/s at first and then about 0.45 GB/s,
so the later saves waited for it, and the columns are from different commits. When the disk slowed,
about 250 grants were revoked in one save, presumably as overdue: racing cannot help there.

With 4 KiB records dealt to all 8,192 ranks, so that every aggregator pulls from every node, the busiest
rank had 506 descriptors and the busiest role 552. In the seconds right after that save, all ranks
together used 0.17 s of processor, which is 21 µs each.

**What broke.** The first run of 8,192 ranks had not ended after two minutes. Joining divides the library's
mappings into 1,024 stretches ([why](footprint.md)), each under a lock that all ranks of a machine share:
eight million turns. That is now left out where one machine plays a large job, and the next run joined in
2.1 s. The first run was not profiled, so the cause is inferred.

**Descriptors.** With a hard limit of 1,024, a job on 512 nodes joined and saved with 256 servers and 256
aggregators. With far too few (90 and 50, for 64 nodes, 32 servers and 32 aggregators) the save failed on
every rank after 36 and 53 s, and its message named `ulimit -n`. The usual soft limit of 1,024 would be too
low for 512 aggregators, so the library now raises it, but only on reaching it.

## Larger, simulated

**Nothing below was measured.** `sheaf-scale` makes every piece of every rank, and puts them through the
code that ships: tables, sketches merged up the real tree, `cut`, the census, `settle`, `deal`, `Schedule`,
`Placement`, and `Walk` with the leaders' listings for 16 cells. Sizes are those of the real encodings.
The root's heap is counted by the allocator over a copy of the coordinator's steps, with made-up segments.

Time is a flow model, with three speeds fitted to three measurements of 32 GB on two-core nodes and
one-core servers ([there](aggregator-placement.md)). A server takes 410 MB/s, from `plain`'s 5.5 s. A node
serves at 295 MB/s or aggregates at 430, which gives 6.8 s for a measured 6.9, and 9.4 for 9.3. That is a
fit and no test. Latency, small parcels, the network's core and uneven machines cost nothing in it.

There are 16 ranks to a node, and an aggregator and a server for every second node. Where there are two
figures, ranks are placed in order and then shuffled ([raw](results/scale-simulated.txt)).

| simulated | 1,024 ranks, 500 GB | 8,192 ranks, 4 TB | 100,000 ranks, 49 TB |
| --- | --- | --- | --- |
| pieces | 61 million | 492 million | 6,022 million |
| cells | 11,500 | 6,359; 6,652 | 13,125; 13,134 |
| seconds | 72 | 70; 72 | 98; 84 |
| with an aggregator paused half way | 78 | 70; 73 | 98; 84 |
| largest message, of 8.4 MB allowed | 0.33 MB | 0.48; 0.51 | 0.68; 2.6 |
| manifest, which is stored and not sent | 7.1 MB | 4.1; 4.2 | 11.6; 11.7 |
| root: heap | 48 MB | 26; 28 | 75; 96 |
| root: connections | 117 | 679; 791 | 6,676; 8,379 |
| root: both, at [11.6 KB](transport.md) a connection | 49 MB | 34; 37 | **152; 193** |
| root: requests | 11,724 | 7,703; 7,996 | 28,814; 28,823 |
| a leader: requests served | 15,402 | 16,736; 42,638 | 21,060; 102,492 |
| a leader: aggregators served, at most | 21 | 135; 247 | 394; 2,097 |
| an aggregator: requests | 47,568 | 50,237; 102,040 | 58,943; 221,807 |
| an aggregator: nodes pulled from, at most | 27 | 478; 512 | 838; 5,538 |

With an aggregator on every node, 500 GB takes 51 s and 4 TB 50 s.
These are predictions: they were written down before any run of 500 GB or more was compared with them.

The catalog's load is arithmetic, from the periods in the code. It holds one record for a call, whatever its size.

| | 1,024 ranks | 8,192 | 100,000 |
| --- | --- | --- | --- |
| writes: two a call, and for the lease and the keeper, a second | 0.7 | 0.7 | 0.7 |
| reads a second in a save: each server's fences, and keepers standing by | 40 | 270 | 3,200 |
| reads a second while leaders wait for rank 0 | 340 | 1,700 | 1,700; it was 33,000 |

### What that changed

- **Cells.** 3,125 aggregators shared 7,296 cells, so some had three and most two. The limit is now 16,384:
  121 s became 98 s, though refitting the speeds meanwhile gave about 12 s of that. The manifest grew by a seventh,
  since the larger cells had two segments each anyway.
- **Securing** made three copies of the manifest's parts that it did not need. The root's heap at
  100,000 ranks in order went from 88 to 75 MB, with the more cells. Shuffled, it stayed at 96.
- **Introductions** would have been encoded for all aggregators at once: 3,125 copies of 188 KB. Now 8 MiB are.
- **Placement** searched all servers for each server's failure domain, in every rank.

I expected the census to outgrow a message first. It does not at this size: a branch of the tree has
consecutive node numbers, which cost a bit each.

### What is left

- **At 100,000 ranks the root passes its 128 MB**, before its parcels. About half is connections, one to every server
  and aggregator. Sealing and confirming would have to go through the aggregators.
- A shuffled job of that size gives an aggregator 64 MB of connections, which no budget counts.
- Four cells an aggregator still balance badly, and the sketch is too coarse for many more.
- Above about 34,000 nodes the tree has a fourth level. A census of cells that lie on all nodes would then
  outgrow a message, and the job be lost, although it may join.
- Only a whole save of a dense file is simulated: no restart, no layers, and no lost server.

## Refitted, with restarts

The section above is the exchange of version 0.2, and its speeds. **All that follows is projected, except the column that says otherwise**
([raw](results/scale-projected.txt)). With `--piece-bytes`, `sheaf-scale` makes no pieces: it takes every node to have pieces everywhere, and puts that
through the `cut`, `gather` and plan of a scattered restart that ship. Those counts are exact for such a job. The seconds are those of the scarcest
resource. They leave out planning, the commit, the barrier after each round, uneven machines, and a network that slows with many peers.

The speeds were fitted to saves of Cirrus-9 on two-core nodes and one-core servers, so the first four rows are a fit and no test. A server takes 180 MB/s.
A node writes its own bytes at 270, serves at 200, aggregates at 292, and relays at 450, which is what such a node can send.

| nodes, servers, GB | measured save, s | model |
| --- | ---: | ---: |
| 32, 48, 64 | 8.1-10.2 | 8.3 |
| 32, 96, 64 | 6.9-7.9 | 7.4 |
| 256, 128, 512 | 22.9-26.1 | 25.0 |
| 32, 48, 64, with 16 separate aggregators | 23.4-24.0 | 23.7 |

No scattered restart had been timed on real machines. The model has every byte relayed, which is the worst case.

| projected | save, s | another grid, s | aims | rounds | reads of each index | row and group |
| --- | ---: | ---: | --- | ---: | ---: | ---: |
| Cirrus-9: 512 such nodes, 400 servers | 63 | 83 | 60; 100 | 2 | 1.1 | 44 |
| the same, with 256 separate aggregators | 93 | 93 | 120 with faults | 2 | 1.1 | |
| 100,000 ranks, 49 TB: 6,250 such nodes, 4,900 servers | 66, exchanged | 66, by ranges | | | | |
| the same ranks on 3,125 nodes | 63 | 167 | | 5 | 1.7 | 110 |
| 16 TB in pieces of 1 KB, 2,048 nodes | 18 | 16 | 30; 60 | 21 | 3.5 | 89 |
| 18 TB, 128 nodes | 70 | 176 | 60 | 323 | 9.1 | 21 |
| 4 TB, 65,536 ranks on 512 nodes | 4.5 | 9.8 | 60 | 23 | 3.8 | 44 |

The last three rows rest on **assumed** speeds: a file system of 1 TB/s, and a node that saves pieces of 1 KB at 2 GB/s and scatters them at 0.8. The only
measurement behind the second is 4 µs of processor for each piece, at 301 bytes ([there](scattering.md)), on four cores. The model charges them
for parity in a save, which a folder does not have. Ranks are not modelled, and neither are strands or a stuck target.

- **128 nodes miss their minute.** Each has 141 GB and 141 million pieces. It would have to move 2.4 GB/s, and a round has only one page a node.
- **6,250 nodes are not gathered** if more than 4,096 interleave. A task that reads by ranges is sent a segment of each in one message, and a segment whose
  index is inline takes up to 1.3 KB of the 8 MiB. That row is optimistic: each aggregator would pull from thousands of nodes, and 288 nodes that moved
  19 GB/s with 8 peers each moved 4.5 with 256. The same doubt hangs over separate aggregators. A shorter inline index in wide bands would lift the limit.

# Raw results from virtual machines

`speed-1.jsonl` and `speed-2.jsonl` are the output of `sheaf bench --json` on two clusters of the same
shape: 32 two-core compute nodes of 16 ranks, 16 one-core servers, and an embedded catalog. The machines'
speeds differ, and their network runs through tunnels that use their own cores, so compare only within
one file. `tcp-N.jsonl` has each compute node's time to send 562.5 MB to the 16 servers with `bench/tcp.py`.

| label | what |
| --- | --- |
| `a1`, `b1`, `shuf`, `rec` | v0.1.0, contiguous domains, an aggregator on every node |
| `second`, `beside` | the same, with aggregators on every second node, or on the servers |
| `local`, `base` | v0.1.0 with `SHEAF_DOMAINS=local` |
| `slowagg`, `slowserver` | as `base`; one aggregator stopped for 97 ms in each 100, or one server held to 300 Mbit/s |
| `now`, `v0.1.0` | 45c9cdf, which has cells down to one group and early syncing, against v0.1.0's aggregators and ranks |
| `peersN`, `quartersN` | 45c9cdf with N requests in flight a window, or windows of N quarters of a group |
| `t-S-L-E` | stretches of at least S groups, cells of at least L, and early syncing on (1) or off (0) |
| `large` | as `t-4-2-0`, with 128 GB |
| `before-repair`, `old`, `during-repair` | as `t-4-4-0`; a server's disk is wiped as the last begins, and `old` is repaired meanwhile |

`eighth.jsonl` is a third cluster, with 500 GB: see [full-size.md](../../full-size.md).

`turns.jsonl` is a fourth, of 16 compute nodes and 10 servers: see [speed.md](../../speed.md).

`full.jsonl` is Cirrus-9 at full size, and `full-rehearsals.jsonl` the two runs before it. Beside them:

| file | what |
| --- | --- |
| `full-coordinator.log.gz` | all that rank 0 logged |
| `full-timeline.tsv` | both saves, ten seconds to a line |
| `full-nodes.tsv` | for each machine and each of the first three calls: MB received and sent, and the shares of its processors' time that were busy and that its host withheld |

The last two come from samples five seconds apart, which lack one server.

`fences.jsonl` has 16 aggregators on each of 16 compute nodes. `old` fences side by side, and `new` in batches.

`plain-write.jsonl` is 32 compute nodes and 48 servers: see [plain-write.md](../../plain-write.md). Labels with `old` are 0.2.0.
`par` is 16+2, `sep` has an aggregator on every second node, `exch` the exchange, `sock` no shared windows, and those that end in `16` 16 servers.

`plain-write-2.txt` is the final series in that shape, and `folder-power-loss.txt` the power cuts of [folder.md](../../folder.md#a-real-loss-of-power).
`slow-disk.txt` belongs to [lost-and-slow-servers.md](../../lost-and-slow-servers.md).
`mpiio-against-romio.txt` has the quiet series of [mpiio-against-romio.md](../../mpiio-against-romio.md), each on one machine of 32 cores. `mpiio-applications.txt` has its real programs.

`rehearsal-0.3.jsonl` has the unedited reports of [rehearsal.md](../../rehearsal.md), whose table gives each line's commit and settings.
`rehearsal-0.3-busy.txt` is what `samples.py` printed for the same runs. Its labels `old-job`, `gather`, `sep-faults`, `after-cut`, `job-lost`, `gather-lost` and `ranges` are lines 1 to 7.
`sep-healthy` and `job-healthy` were ended on purpose before their restarts, and the lines about their exit status are left out.

`sixteenth-09a346f2.jsonl` has the unedited reports of [where-the-time-goes.md](../../where-the-time-goes.md), in the order in which they ran.
`sixteenth-09a346f2.md` is what `table.py --step 15` printed for them, and `sixteenth-09a346f2-profiles.txt` has four profiles of 5 s. In those two, only the names of machines and of the tunnel were changed.
The three files `sixteenth-9c677f15*` are the same for the sixteenth after the rewrites. Its lines `in-job`, `in-job-restart` and `bare` are of 9688b72b.
The three files `55-percent-9c677f15*` are the same for **55% of the whole**.

`full-0.3.jsonl` has the unedited reports of [the whole load](../../where-the-time-goes.md#the-whole-load-on-500-machines), 4 TB at 5317677e: the save, and its restart.
`full-0.3.md` has their tables and those of `bare`, with the machines' names changed. The two files `full-0.3-rehearsals*` are the same for the two small clusters before it. The first line is of the first.

`sixteenth-two-nodes.jsonl` has the unedited reports of [a sixteenth in the whole's shape](../../where-the-time-goes.md#a-sixteenth-in-the-wholes-shape), in the order in which they ran.
`sixteenth-two-nodes.md` has their tables, with the machines' names changed. The labels that end in `before`, `mid` and `late` are the first three clusters, and `after` and `old` are the fourth.

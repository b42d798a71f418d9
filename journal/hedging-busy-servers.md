# Hedging reads where all servers are busy

## The problem

With no fault, a restart of 4 TB gave up 6 to 9% of its reads, and servers whose cores were full read 5 to 6% more than was wanted ([where-the-time-goes](where-the-time-goes.md)).
A stripe was late once it had taken three times as long as half of its group, and 200 ms longer at least. There a read typically took 75 ms and the slowest 1% over 500, so many groups had such a stripe.
A rebuild takes one more read if the whole group is wanted, and up to 16 otherwise. Those join the same queues, which makes more stripes late.

## The rule

The timer of `GroupRead` is unchanged, and now only says that a stripe has fallen behind. The reader acts on it once the stripe's server also stands out (`store/servers/patience.rs`):

- Each process keeps the longest wait for each server in the last 20 s. The *ordinary* wait is the longest of those, without the slowest sixteenth of the failure domains, or as many as parity covers.
- A read stands out after three times that, and after 2 s at most. While ordinary waits are under 67 ms, nothing changes.
- A server that has stood out is not waited for again until it gives a timely answer. So a silent one costs each process one longer wait.

A server that fails, or is known to be down, is gone round at once, as before. The model of `GroupRead` lets a timer run out at any moment, so it still covers the reader.

## Figures

**In virtual time** (`store/tests/store/busy_servers.rs`). The simulator's timed scenarios only save, so this uses the store's stand-in servers. 32 readers read for 30 s from 50 servers, which take 6 ms for a stripe.
Each pauses about once a second, for a seventh of the longest pause on average. A withdrawn read still counts, and still takes its time, as four in five did on machines.

| wanted of a group; in flight; longest pause, ms | fault | read for each wanted: before, after | stripes a second | slowest group, s |
| --- | --- | --- | --- | --- |
| 16; 32; none | | 1.000, 1.000 | 7,429, 7,429 | 0.20, 0.20 |
| 16; 128; none | | 1.101, 1.000 | 7,044, 7,579 | 1.14, 0.70 |
| 16; 128; 700 | | 1.099, 1.000 | 6,311, 6,554 | 1.55, 1.35 |
| 8; 128; 300 | | 1.469, 1.000 | 5,067, 7,298 | 1.45, 1.28 |
| 8; 32; 700 | | 1.494, 1.004 | 4,037, 5,025 | 0.92, 1.03 |
| 1; 32; 700 | | 1.099, 1.007 | 6,276, 6,650 | 1.43, 1.58 |
| **16; 32; 700** | | 1.044, 1.000 | **4,762, 4,303** | 0.65, 1.08 |
| 16; 32; none | a hang | 1.007, 1.007 | 7,287, 7,259 | 0.39, 0.68 |
| 16; 32; 300 | a hang | 1.015, 1.007 | 6,605, 6,594 | 0.44, 1.21 |
| 16; 32; 700 | a crawl | 1.048, 1.009 | 4,556, 4,078 | 0.74, 2.21 |
| 8; 128; 300 | a crawl | 1.420, 1.046 | 5,134, 6,946 | 7.60, 7.03 |

**With real servers.** Twelve nodes restart 2 GiB from 20 servers that share one core. With pauses, each server is also stopped about twice a second, for up to 0.7 s.
Bytes are from the servers' `/proc/PID/io`. Each figure is the range of two runs of three restarts, on a machine that was busy with other work.

| restart | read for each wanted: before | after | seconds: before | after |
| --- | --- | --- | --- | --- |
| same grid | 1.003 to 1.014 | 1.002 to 1.003 | 3.0 to 3.8 | 2.1 to 3.6 |
| another grid | 1.24 to 1.26 | 1.005 to 1.006 | 3.6 to 4.6 | 2.6 to 3.9 |
| same grid, with pauses | 1.030 to 1.037 | 1.002 | **2.6 to 3.5** | **3.6 to 4.3** |
| another grid, with pauses | 1.66 to 1.68 | 1.005 to 1.006 | 5.4 to 6.3 | 3.6 to 4.6 |

**What it costs.** Where whole groups are wanted and all servers pause for long, but have time to spare, hedging did pay. That case, in bold, is now 10 to 25% slower.
Among busy servers, the first reads that meet a silent one wait up to 2 s. The rule has not run on many machines.

## What lost

Bytes read for each wanted, in the rows "16; 128; none", "8; 32; 700" and "1; 32; 700":

| tried | | | |
| --- | --- | --- | --- |
| twice the ordinary wait, without the slowest eighth, learned from answers alone | 1.015 | 1.020 | 1.031 |
| and learned from reads that still wait | 1.015 | 1.020 | 1.017 |
| and without only the slowest sixteenth | 1.002 | 1.015 | 1.018 |
| **and three times the ordinary wait** | 1.000 | 1.004 | 1.007 |

Two designs were not built. A budget of 1% for hedges would also have to tell a crawling server from a busy one, since a crawl needs a hedge in every group.
A mark that stays on a late server until it answers might never come off, because its hedged reads are withdrawn. So the wait is kept, and compared with the ordinary one each time.

## What is left

- **Rebuilds take turns.** With one server out and half of each group wanted, some groups took 6 to 8 s, before and after. The budget for rebuilding has 24 stripes, and such a rebuild asks for 14, which is probably why.
- **Writes are unchanged.** They already wait until a copy can pay (`Placement::has_time`), and a copy costs one write. On machines a save with no fault gave up 1.4% of its writes, and sent 1.142 bytes for 1.125.
  This rule could save that, but would add up to 2 s to a save that loses a server, which `long-queues` has no room for.

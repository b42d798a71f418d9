# Aggregators inside the job

## The problem

In 0.2 an aggregator is a daemon. Somebody must install it on the compute nodes, and a byte that is already on the
right node still crosses a TCP socket between the leader and the aggregator. Shared windows, and cells that gather one
node's bytes, both want the aggregator in the process that can map the ranks' memory.

## What was built

If the cluster file lists no aggregator, every leader hosts one, and every server a small one that only rebuilds.

| question | choice | why not otherwise |
| --- | --- | --- |
| How does the planner learn of them? | The coordinator plans for a copy of the cluster whose aggregators are the run's nodes | Planning counts `cluster.aggregators` in five places. None had to change |
| Where does it listen? | On the leader's listener for the exchange, or on the server's | A port of its own would need room in `node_ports`, and a second address in every introduction |
| When does it start? | At the coordinator's first introduction | A job with separate aggregators then pays for three unused handlers, and nothing else |
| How does it reach its own node? | By direct calls, through one trait | The coordinator does reach its own aggregator by a link. Those messages are small, and failures then have one path |
| Who repairs? | The servers, two tasks each | In the keeper alone, one machine's link would limit repair on any cluster. Only the servers were built |
| How does it follow the cluster file? | It looks when a coordinator introduces itself, and at a task if it has not looked for 2 s | A timer would have every idle node poll a shared file system |

A leader that is paused is also a paused aggregator. Its cells are fenced and granted again after 4 s, and then wait for
its ranks' bytes. That wastes their work, but needs no new rule: the job survives anything under 20 s, as before.

## Memory

A node's limit grows by one aggregator's 256 MB. Idle buffers go back to the kernel 5 s after a call, and when the job
is left. Calls that follow each other closely keep them. The 5 s are a judgement, and were not measured.

MPI-IO is harder, since every rank may lead a job of its own. Its aggregators have a quarter of the budgets.

**A wrong guess:** that this would do, because only four calls on a node move more than 256 KiB at once. But a call of
4 KB may fold a whole plot, or rebuild all that it inherits from a lost server. Separate aggregators had hidden that.
Now a task of over half a stripe first takes one of four places on its node, whatever its call declared.

| 48 ranks each change 4 KB of a 24 MiB file, after a server is lost | peak on the node | limit |
| --- | --- | --- |
| a quarter each | 590 MB | 576 MB |
| and four at a time | 234 MB | 576 MB |

Shared windows then broke the limit again: each of 32 independent ranks kept its slots, 651 MB of 512. Now an
aggregator gives their pages back with its place, and small tasks use none. The sampled peak is then 175 MB. But the
bound that the test takes from peak resident sizes is 509 MB, because a slot that has been given back counts as private
in every rank that had mapped it. With sockets that bound is 264 MB. Until the gain has been measured and the bound can
tell the difference, MPI-IO uses shared windows only if asked to.

The price is that one large collective call through MPI-IO has three windows in flight on a node, instead of eight.

## What it costs

On one machine, in a debug build, with a load average of 85 on 32 cores, before shared windows. The three figures are the
medians of three series. They show only that a small job has not become slower.

| | four separate aggregators | inside the job |
| --- | --- | --- |
| one rank saves 100 KB | 82, 83, 95 ms | 72, 81, 84 ms |
| its memory | 30.4 MB | 30.8 MB |
| 8 ranks on 4 nodes save 1 GB of Cirrus-9 | 1.1, 1.7, 2.3 s | 1.9, 2.5, 3.0 s |
| memory of the worst node | 51 MB, and 152 MB in its aggregator | 171 MB |

The large save was slower in the job. There the leader's four threads do the work of twelve, and on a machine that is
this overloaded a process gets time in proportion to its threads. That explanation was not tested.

## How it is checked

- Every third seed of the simulator has no aggregators, in all scenarios but the two that are about separate ones. No
  harm there excuses `SHEAF_UNAVAILABLE` for lack of an aggregator.
- `sheaf chaos --aggregators 0` sets the aggregator's traps in ranks, and has a drill that stops a leader with a full
  window for twice `suspect_after`.
- The tests of MPI-IO's memory and promises run on both kinds of cluster.

Seed 842 of the recovery scenario found a bug that has nothing to do with aggregators. The steps of `sheaf recover` were guarded by the
head's version, but did not change it. So a swap that cleared the catalog, and whose answer was lost, could be applied
after the records had been restored, and remove them again. Every step now writes the head.

## Not done

`sheaf top` and the metrics cannot see aggregators inside a job, since nothing outside knows their addresses. A call
shows as `running`, beside the servers' rates.

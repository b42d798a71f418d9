# Isolating jobs from each other

## The problem

Jobs share an aggregator's three budgets: six tasks, their windows, and bytes in transit. A task that waits for a stopped
rank keeps all that it holds, and the rank's leader still answers pings, so nothing times out. Two jobs with one stopped
rank each delayed a third job's save from 0.14 s to 20 s. With a longer `SHEAF_SILENCE` it would wait that much longer.

## Options

Only the last was built. The others were rejected by reasoning, and have no numbers.

| option | why not |
| --- | --- |
| A fixed share for each job | A lone job gets less than it has now, and enough stalled jobs still take all the shares |
| Keep a reserve for a newcomer | The newcomer may stall too |
| Give back windows, and keep the task | A task's lists and index are memory as well, so the seventh stalled task would block everybody |
| The leader fails a pull when its rank is silent for a second | A lone job would lose work to every short pause, and a stopped leader needs a second mechanism |
| A deadline on each pull | In a large job a healthy pull can queue at its leader for a long time, behind those of hundreds of aggregators |
| **Preempt a run that gets no answers at all, when another needs the memory** | chosen |

## The rule

It is in `aggregator/stall.rs`, and knows nothing of windows or parcels, so the data path can change under it. It needs
only that requests to nodes go through `Nodes::ask`, and that a dropped task frees its memory.

1. A run is stalled when it has requests out and none has been answered for 0.5 s.
2. If a budget is empty and another run wants memory, all the stalled run's tasks end. The coordinator fences them and
   grants them again, and does not count this towards refusing the call.
3. The links to the silent nodes are closed. Otherwise each could keep a half-sent parcel, and its permit, for ever.
4. A task that needs one of those nodes first pings all the node's ranks, and holds no memory while it waits. A node whose
   link has failed is treated the same way, so retries against a stopped leader cost others nothing.
5. A run gets four times its slowest recent answer if that is longer, up to 4 s. Each preemption also quadruples its
   0.5 s until one of its tasks succeeds, so two slow jobs cannot starve each other. At first there was only a doubling.
   Then an aggregator whose own frames took up to a second preempted a healthy job three times, and the call took 34 s
   (`retiring`, one seed in 75,000).

A stalled job therefore costs others about 0.6 s, once for each aggregator. Jobs that stall at the same moment are found
one after another. The stalled job loses at most the cells that it had in progress.

## Checks and figures

- The simulator's `bystander` pauses a rank or a leader of one to eight jobs, in saves and loads, for 19 s. Another job
  may take twice its time alone, and 0.75 s more for each of them. All the paused jobs must then succeed.
- `stalled_jobs.rs` does the same to four jobs of real processes with a silence of an hour. It has no time limit of its
  own: the fifth job must finish while the four are still stopped.

| | before | after |
| --- | --- | --- |
| `bystander` seeds that fail | 296 of 300 | 0 of 2,000 |
| the bystander's job, in virtual time | mostly 18 to 23 s | mostly under 2 s; 6 s at worst, beside eight jobs |
| a lone job saves 256 MB, medians of three series | 0.34, 0.27 and 0.23 s | 0.31, 0.21 and 0.20 s |

The last row is from a debug build on a machine that was busy with other work. It shows only that there is no large cost.

The script's first versions were wrong, not the rule. Its calls were so large that eight of them took over 30 s with no
fault at all, and it gave the bystander a fixed 0.5 s, which is too little when every message takes 10 ms.

## Tasks that wait for servers

The rule above sees only silent nodes. The [sixth review](review-6.md) had twenty jobs read a file that needed a dead and a paused server.
Each of their tasks asked the paused one as a last resort, and kept its turn for 4 s. Another job's save took 102 s.

| option | |
| --- | --- |
| Never ask a server that is down | Only reasoned about. It may be back, and a disk whose syncs hang can still be read |
| Preempt a task that waits for one | Only reasoned about. With one fault, parity is about to stand in. And 0.5 s for each task still adds up over a queue |
| **While another job has tasks, all reads of that server share 0.5 s in every 4 s, and otherwise fail at once** | chosen: `core/hedge/last_resort.rs` |

Only the fetch fails, so parity still makes up for it. If it cannot, the task fails, and its coordinator's clock runs. An answer from the server
starts a new wait. A job that is alone waits as before. A healthy read pays for one more timer and two locks, which was not measured.

| real processes, debug build, busy machine | before | after |
| --- | --- | --- |
| a save of 100 MiB beside the twenty | 102 and 50 s | 4.8 s, and then 64 saves of at most 2.1 s |
| 20 MiB, with a hung disk for the paused server | 52 s | 3.9 s, and then under 1 s |
| the readers are refused after | 48 to 58 s | 25 to 32 s |

The first 4 s go on finding that the server is down.

One seed of `too-few` in 3,000 (2977: rot and a hung disk, beside a repair) was refused 0.9 s late with this rule, and in time without it. The cause was
not found. With the later changes to [refusing](refusing.md) it is refused after 37 s, so it can no longer be replayed.

## What is left

Three or more disks that stall together do not count as down for 40 s, since they may only be overloaded. Reads keep their turns for that long.

## A job whose node is only slow

A job that crawls has some answer in every half second, and so is never preempted. It held every window, and budgets lent first come, first
served, so each window that another job gave back went to the slow one. Beside a node of 10 Mbit/s, a save of 128 MiB took over 60 s.

| option | |
| --- | --- |
| A fixed share for each job that has tasks | Only reasoned about. Five small saves would leave a large one a sixth |
| Keep one window for a newcomer | Only reasoned about. The second slow job takes it |
| **Lend first to the job that holds least** (`net/budget.rs`) | Built. Shares even out, but only as fast as the slow job gives windows back |
| End the tasks of whoever holds most | Only reasoned about. A slow job would begin again for every newcomer, and never finish. And if the disks are what is slow, nobody gains |
| **That, once a call, and only if it waits for its own nodes. The call then keeps to one turn's share** | Built, in `aggregator/stall.rs`. Slow nodes cannot use more |

With both rules, that save takes 1.5 s beside the slow job, and 1.1 s alone: one run of `one_slow_job_holds_up_a_large_save`, at a load of 230.
They were not timed apart. In the unit test, a call that needs only one window at a time got it from the first rule, and the second never fired.
A server's memory for reads is lent by the same first rule. Its disk is shared by [another](sharing-a-disk.md).

## A limit that the script's own load could pass

Seed 407 of the `bystander` scenario later failed the general limit of 30 s for a call: a pause of 19 s, and then eight jobs of
1.2 s each through one aggregator. That limit assumes that a call has the cluster nearly to itself. It now has the other stopped jobs'
measured work added, in this scenario only. The script also has a limit of its own: a resumed job must end within 6 s and
twice the work of all the stopped jobs.

**Overall the limit after resuming is now looser than it was at first.** Seed 407 has about 20 s, where it had 12. The script's own
limit is the tighter one only when the number of jobs times the time of one call is under 3 s. For a while the script also ran at
most four jobs on two aggregators, to stay within the old limit. It runs up to eight again.

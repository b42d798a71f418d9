# Chaos: real processes, real faults, and a record

## The problem

The simulator runs the shipped code, but on a machine that we wrote. It cannot show what etcd, TCP,
signals and a file system really do. `sheaf chaos` runs real processes under faults, has every rank
write down what it sent and what it got, and checks that record against the seven promises afterwards.

## Choices

**The checker sees only the record.** It never asks the cluster what happened, so it also works on
folders collected from machines that no longer exist (`sheaf chaos work`, `audit` and `check`).

**A save signs the file.** When all the ranks of a save die, the record cannot say whether it was
committed, and later partial saves inherit from it or not. Trying every combination is exponential.
Instead every save declares the file's first eight bytes, made from its own seed, every load reads
them, and a writer saves only the number after one that it has seen. So the record names each
checkpoint's author, and the checker rebuilds every image and compares every rank's digest.

**A failure needs a cause.** Each fault is recorded with the most that it may do. Anything else is a
violation, and the summary says how many calls had no excuse at all (five in six).

| fault | may cause |
| --- | --- |
| at once: one server or its disk, one etcd member or its disk, two of four aggregators | delay |
| a rank that crawls, or is paused or cut off for less than the silence | delay |
| a rank that dies, never arrives, or is paused or cut off from its job or the catalog for longer | `PEER_LOST` in its run; `UNAVAILABLE` in its join, if it had no catalog |
| a node that reaches no aggregator or, if it is the coordinator's, no server, for longer than the silence | `UNAVAILABLE` while it lasts |
| all aggregators or most servers killed | `UNAVAILABLE` while it lasts |
| every disk full | `NO_SPACE` for a save, while it lasts |
| no catalog | delay; a failed join, if it lasts longer than the silence |

After a disk is lost, `degraded_bytes == 0` is not enough to go on to the next: a paused coordinator
may yet commit what that disk confirmed, and a reader may hold the manifest from before the repair.
So the attempts that were open are waited for as well.

**Drills come first.** A flaw such as "no rewrite after a server's loss" shows only if a second disk
goes before repair or expiry hides the first. So every run starts by staging the worst moments, and
the tests use those to catch `NoRewrite`, `CommitBeforeSync`, `RankGuesses` and `NoFence`. A missing
sync of data or of a folder cannot be caught here, since a kill keeps the page cache.

**Fences are tried directly.** A replaced aggregator that wakes usually finds its task withdrawn
before it writes: 1,000 faults make a few dozen refused writes. Those are counted. But the check is a
probe, which fences an epoch and writes under it to every server, before and after they all restart.

**One namespace a machine, behind a router**, all inside a user and a process namespace. Nothing
needs root, and the kernel cleans up. A one-way cut drops packets in one direction, so it stalls a TCP
connection in both once the acknowledgements are missed.

## What it found

The first long run made 12 complaints ([results](results/chaos.txt)).

| how many | what | whose fault | remedy |
| --- | --- | --- | --- |
| 2 | A rank was paused, so no task could succeed. An aggregator then died, and the call was refused as `UNAVAILABLE` at once: the time spent waiting for the rank had been charged to the aggregators. A pause well within the silence would have done the same | Sheaf | Once a node has been blamed, the longer patience holds for every failure until something works. Chaos now requires success through pauses of up to 3/5 of the silence, and not 1/4 |
| 3 | The coordinator's own node was cut off from every aggregator for longer than its patience, and the call was refused | Sheaf, although we first blamed the checker and loosened it | A coordinator refuses nothing while, or just after, the catalog has been out of its reach too. A later run showed that the checker had been wrong in one narrow case after all: a job with a catalog and no aggregator has too few, and is rightly refused |
| 4 | `PEER_LOST` came just before the death that explained it | chaos dated a trap's fault from when it noticed, 0.1 s late | It is dated from when the trap is set, which also tightens the 30 s |
| 3 | Two stopped ranks died of `SIGHUP`, and one call lost its rank so | chaos; it happened as the shell that had started the run ended | Each cluster has a session of its own |

After these, the long run with etcd and the default times had 1,080 faults and 3,477 saved checkpoints,
and no violation. It takes under five minutes and about three cores:

```sh
cargo run -p sheaf-cli -- chaos --catalog etcd --clusters 10 --faults 1000 --checkpoints 1000 --seed 3
```

For 0.2 it was run again at 2ee5b09, with the checker as it was last tightened: 1,080 faults, and no violation.

No run has shown a wrong byte, a lost checkpoint, or ranks that disagree.

## Bringing the excuses back to the contract

In 0.2 a rank had to survive a cut of only 5 s and a pause of 12 s, and any outage excused `PEER_LOST`, `UNAVAILABLE` and
`NO_SPACE` alike. The share of cuts that a rank had to survive had also shrunk unnoticed. It was a half at first. Then
721a88d drew the lengths evenly up to 32 s, to test longer pauses, and only one cut in six was under 5 s.

Now the limit is the contract's 20 s with no margin, and each outage excuses one status (the table above). A third of
the lengths lie between 17.5 and 20 s, so three cuts in four must be survived. Two faults of ranks are at least 2 s apart,
or they would be one longer silence. A mixed run still has few cuts of ranks, about 15 in 1,000 faults, so
`--only-rank-cuts` does nothing else, with lengths of 18 to 19.98 s.

[The simulator](simulator.md#bringing-the-excuses-back-to-the-contract) found most of what had to change. One change is
for real TCP only, and was made from the kernel's schedule rather than after a failure: an unanswered SYN is repeated after
7, 11, 19 and 35 s, so a dial now takes a new socket every 2 s.

With these rules, mixed runs had 549 faults with etcd and 442 with the embedded catalog, and no violation. A run of only
cuts had 177, of 18 to 19.98 s each, and lost no job to any of them. All were on Linux 7.3: older kernels
retransmit too rarely for cuts so long, which is why leaders now [dial again](reconnecting.md).

```sh
cargo run -p sheaf-cli -- chaos --catalog etcd --clusters 4 --faults 160 --only-rank-cuts --seed 5
```

## A review of the changed checks

By someone who had written none of them. None is weaker than it was.

| change | verdict |
| --- | --- |
| `audit --gone` | The old audit could only fail once a server was destroyed for good. The new one refuses to write off a server that answers, tries the fences of all the others, and wants full redundancy without it |
| the audit's exit status | Stricter: it used to record a broken promise and succeed |
| the memory limits moved | The same four numbers |
| processes are found by their folder's name | It matches all that the whole path did, so "none is left" is as strict. The test still first sees that it finds some |
| no user namespace for root | The network, mount and process namespaces remain, and so do all the faults |
| tests are ignored in a release build | They had been compiled out of it, unseen. A debug build runs them as before |

## What it does not show

- Loss of power, and torn writes. See the simulator, and the server's tests on a disk that forgets.
- Memory under pressure: checkpoints of 12 MB fill no pool. The benchmark measures that.
- Trees of more than one level: jobs have at most six ranks on three nodes.
- An exact replay. The seed fixes the faults and the calls, but not how they interleave.

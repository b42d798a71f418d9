# Stopping before the time limit

A model asks in every step, so asking must be cheap. And it must not wait for a save in the background: `job.find` took 0.219 s behind one, and 0.004 s otherwise.

| option | verdict |
| --- | --- |
| An ordinary call | Calls are numbered, and a job makes one at a time. Each also writes its outcome to the catalog |
| A second job for the question | Twice the leaders, links and joins, and still a record for each answer |
| Each rank reads its own clock | No agreement: one rank saves while another computes |
| **A poll through the same tree, with numbers of its own** | Chosen (`core/tree/poll.rs`). One message up and one down on each edge |

A poll has state of its own in the leader. In the leader's common state each vote would wake the request of every rank that waits in a save. Pings and the watch for silence begin only after 100 ms.

## One outcome

At first nothing recorded a poll. If the root died while it answered, some ranks had the answer and others an error, so a model had ranks in a step that the others never entered.

| option | verdict |
| --- | --- |
| Record every poll | One write to the store in every step, which the poll exists to avoid |
| Never fail, and say "go on" after a loss | The next save fails alike on all. But a job would compute for nothing until then |
| Confirm "stop" by an ordinary call | It would wait for a save in the background |
| Record only what is not "go on" | Built in 31e4349b. The root recorded "stop" before it told anybody. A tester then turned the folder read-only, and a healthy job waited for ever |
| Confirm only "stop" by a second poll | A rank without an answer must then guess "go on", since others may have had that. The same tester had a rank told to go on against its own flag |
| **Confirm every answer by a second poll** | Chosen. Whoever finishes that knows that all ranks have the answer. Only a rank whose poll fails asks the store. It proposes the answer if it has that, and otherwise failure. The first proposal counts, and nobody guesses. It takes twice as long |

A rank that has lost the tree never votes again, so in the next poll it knows that no answer exists, and proposes failure. All survivors thus fail together.
A full folder has only two spare records to link, and a poll has four ends. So a poll has three slots there, each of which says yes or no.

## What it takes

`regressions/interfaces/stopper.c` asks 2,000 times in a row. With one poll for each question, these were the medians of its slowest rank, in three runs of a release build on 32 idle cores.

| ranks | nodes | microseconds |
| ---: | ---: | ---: |
| 1 | 1 | 117 to 141 |
| 4 | 1 | 343 to 347 |
| 16 | 1 | 507 to 517 |
| 32 | 1 | 617 to 650 |
| 128, four to a core | 1 | 1,644 to 1,707 |
| 32 | 8, over loopback | 967 to 1,027 |

With the second poll, 16 ranks on one node take 1,021 to 1,043 microseconds. The build with one poll took 501 to 548 [in turn with it](cost-of-fixes.md#after-the-fixes-that-followed-030). No other size was timed again.

The aim was a millisecond on one node, and 16 ranks now just miss it. A larger node will miss it by more, since its leader takes each vote by itself. A node of 128 cores was not to be had.

## The chain

`deploy/job.sbatch` queues itself again if the model leaves a file `continue`. An exit status cannot say that, since `--kill-on-bad-exit` then kills the other ranks, and `srun` reports theirs.
It requeues, because a new `sbatch` would lose the options of the command line. Submitting the next job in advance would have it start after a `scancel` too.

## The margin

If the job goes on, it needs one more gap and one more save. We allow 1.5 times the longest of each so far, which stays below two of each. The time before the first question is
left out, since a model's start is not repeated. A job that has neither loaded nor saved knows nothing of its save's length. A fixed guess of minutes would stop short jobs at once,
so the reserve is a hundredth of the job's time, between 1 s and 240 s.

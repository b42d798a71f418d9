# MPI-IO: every close commits, and the engine leaves the binding

## The problem

A second handle of the same ranks shared the first's draft, and only the first handle's close committed. So the second's close
succeeded with nothing durable, against promise 12. A rank's own handle that outlived the first could only be closed.
Nine of the cases in `test_handles.py` failed in segments.

## The options

Only the last was built. The others were ruled out by reasoning.

| option | verdict |
| --- | --- |
| no sharing in a process: every handle is a member of the job's draft | the least code. But PnetCDF mixes its two handles with no sync, so each switch would have to publish, at three syncs of the disks |
| each close ends the open, and the other handles open again | one rank cannot end an open of all ranks. And the commits would be of different drafts, so each would count for `keep` |
| a "commit and stay" in the draft protocol | one more transition for the simulator to cover, to save one join |
| **a close that does not end the open joins the draft once more, and commits as that member** | to the protocol this is a separate open of the same job, which it has already |

Sharing has shrunk to two kinds of handle: all the open's ranks, or one. A handle of half the ranks is an open of its own, which
removed the route for collective calls by only some of an open's ranks. When the last whole handle is closed, a rank that has a handle left
first becomes a member by itself. `core/open_file/handles.rs` says which close commits.

The second join has a trap. If the draft has ended or is outdated, the join begins a new one, whose commit succeeds and holds nothing.
So after joining, the close checks that its own open is still a member of the draft that was joined.

## Strangers

Idle connections took rank 0's descriptors, and the close then could not open a file. My first test opened 1,100 of them once, and
passed: the close retried until the hub had timed them out, after 20 s. The test now replaces each connection that is closed.

The hub holds 32 connections that have not shown the secret, and the oldest makes way after 50 ms. The node's leader had a limit already,
but of 512 for each of its two ports, which is all of a limit of 1,024. A process's listeners now share half its descriptors.
Listening only on demand cannot be done, since `write_shared` is not collective and rank 0 may be computing. The links of `sheaf_net` would
give every rank that takes a lock a TLS session, and would replace only the hub's 60 lines of accepting and framing.

## Memory

| 200 open files that have each had a save, 2 ranks; the limit is 136 MB | MB |
| --- | --- |
| each file stays in its job | 283 |
| **eight files do, and the others join for each call** | 38 |

The guide had said 0.1 MB a file. It was over 1 MB, since a job also keeps the table of its last call. Open MPI itself takes 140 KB of heap
for each file's handle, with or without the layer, so the test opens the files before it starts to measure.

When all four holders of a node's permits were paused, each waiting call allowed itself one more, without end. Now it goes on in steps of
256 KiB a rank, which need no permit. An aggregator inside the job cannot shrink a task, so it has one spare permit, and then waits.

## What stayed

All runs are in [results/mpiio-closes.txt](results/mpiio-closes.txt). The machine was heavily loaded, and before and after differ by less than the runs do.

- **Deferred collective writes.** Without them no write could ever lose to an older one. That design already runs at `MPI_THREAD_MULTIPLE`:
  200 collective writes of 128 KiB a rank take 5.0 s there, and 0.55 s when deferred. Refusing the case is no better, since
  only hulls are known, and interleaved writes that never overlap would be refused too. MPI promises nothing in that case.
- **Nonblocking calls that go alone after 10 s.** The wait is all that tells a late rank from one that cannot reach the hub. Without it the
  second would hang the job. Such a call can still fail on one rank only, but a write that does now fails the close on all.
- **Both ways of reading ahead.** `sheaf/drafts/cache.rs` and `stream.rs` keep stored bytes for a rank that reads by itself.
  `file/read_ahead.rs` serves files whose indexes are too large for that, where each miss is a load: [6.3 s against 0.2](mpiio.md#what-calls-cost) for 100 small reads.

## The shape

| lines, without tests | before | after |
| --- | --- | --- |
| `bindings/mpiio/src` | 5,948 | 2,930 |
| `crates/file` | | 2,771 |
| `crates/core/src/open_file` | | 553 |
| `crates/sheaf/src/drafts` | 1,134 | 1,162 |
| all, without comments and blank lines | 5,443 | 5,630 |

What only ordinary paths had needed is gone, and the closes, the bounds and the unpacked lines have added a little more than that.
The engine is a crate of its own, and not a part of `sheaf`, so that a program which links the library does not get it.

## What a review found

| fault | what was done | what was not, and why |
| --- | --- | --- |
| A handle that shared an open kept its old revision, so an append overwrote committed bytes | it asks for the newest | |
| A close with nothing left to commit succeeded after that commit had been removed | it is a conflict unless the draft's commit is still the newest | succeeding under another job's later commit: once ours has expired, that looks the same as a removal |
| A handle that was never closed, and could never commit, failed all later opens | an open by the same ranks ends it | doing so for one rank of several: PnetCDF's second handle would then commit its part of the file alone. That open is refused |
| With several opens, the first to reach `MPI_Finalize` either spoiled the draft or committed the others' unsynced writes | each notes in the draft whether it has synced, waits until none is in use, and then all decide alike | a barrier hangs if some ranks lack the library. Marking each open at its first write costs every rank a swap for each sync. Leaving the commit to the last member gives the others no result |
| `SHEAF_FILES` split a file whose header was written by `fopen`, with a warning | the open is refused | |

The simulator's `closes` scenarios still neither remove a file nor end a program. Only the MPI tests cover these.

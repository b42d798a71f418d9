# Failing a call, and not the process, for lack of memory

Rust aborts when an allocation fails. A rank with 8 million pieces under `ulimit -v` died in the allocation of its table, and took the job
with it. A buffer that could not be mapped was a panic, which closed the link, so the rank was lost to its job.

## Options

Only the last was built. The others were reasoned about.

| option | verdict |
| --- | --- |
| an allocator of Sheaf's own, with a reserve | No. A Rust program that links the library has its own allocator, and the call would still need a way to fail |
| `try_reserve` alone | Not enough. Some limit lets the table only just fit, and then the next message aborts |
| a trial mapping, to see whether 32 MiB would be left | No. While it lasts it takes that very room from the other threads |
| close the link that has no buffer for a frame | No. A rank whose link closes is lost, and that is final |
| `try_reserve`, and under a limit, refuse what would leave less than 32 MiB | Chosen (`core/memory.rs`, `net/headroom.rs`). The room is the limit less the size in `/proc` |

What follows from that:

- A link that has no buffer for a frame's bulk data skips it, and fails that one request. Pages from the catalog may use the headroom,
  or a call that is out of memory could never learn its outcome.
- On this outcome every rank drops its table, and every leader its lists, before the ranks are told. Otherwise one rank's old list could fail another's smaller call.
- Shared windows and threads are never given back, so they are taken only far from the limit. tokio
  cannot be told that, so under a limit blocking work has threads of Sheaf's own (`net/os/frugal_threads.rs`).
- An aggregator outside the job reports its own lack of memory as a failure that may pass, since promise 7 covers even its death.

## What was measured

`testing/e2e/no_memory.rs` sweeps 20 limits for each of ten choices of backend and victim, with eight kinds of call in each run. It requires that
the table, the leader's copy, the blocks, the snapshot, a rank's buffers and the aggregator were each what failed at some limit.

With the old library the same program lost a rank at each of three limits that were tried, once with "memory allocation of 1 bytes failed".

With random limits and victims on four backends, 1,381 more runs had about 11,000 calls under a limit. None aborted, and no ranks disagreed.
Two of those runs failed, one with a message that showed a mistake in the test: it lifted the limit on each rank by itself, so a list could reach a
leader that still had its limit. The other failed at the same line. It now makes a collective call first.

That first version let tokio run four pieces of blocking work at a time near the limit. Under load, the sweep then aborted a root in a folder that had 70 MiB of
room. By our reading, a new thread's heap took 64 MiB of that, and more threads' stacks the rest. An earlier failure of that sweep, whose message was lost,
may have been the same. With limits aimed at that range, 13 of 663 runs aborted. Now a further thread starts only where its heap is sure to fit, and none of 620 did.

A join under `ulimit -v 24576` also aborted. We first blamed the threads' heaps, and asked for more room, which changed nothing. The program had only just
been loaded, and its very first allocation failed. `sheaf_join` now tries one before it does anything else.

Without a limit the cost is calls of `getrlimit`: 3,243 in all processes, for three saves and a restart of 1 GB in a folder on 8 ranks. That
benchmark took 5.9 to 6.1 s of processor time in three runs, and 6.0 to 6.2 s before, on a busy machine.

The simulator does not inject this fault: all its processes share one allocator and one pool of buffers.

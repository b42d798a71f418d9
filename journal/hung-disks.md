# A server whose disk hangs

A server whose disk blocks still answers pings, so no link closed, and nothing else had a time limit. A restart,
a save and reclaiming could each wait for ever, while `sheaf status` showed all well. The goal: a hung disk costs
what a paused server does, and a slow disk fails no call that could have succeeded.

## What it costs now

Seconds for a whole `sheaf import` or `export` of 40 MiB on ten servers, the median of three. This is a debug
build on a machine at a load average of 150, so only whole seconds mean much
([every run](results/hung-disks.txt), from `bench/scripts/hung_disks.py`).

| one server | restart | save | save, with another server dead |
| --- | --- | --- | --- |
| is well | 0.7 | 0.3 | 0.3 |
| is paused | 0.8 | 0.5 | 4.4 |
| its whole disk hangs | 1.2 | 0.6 | 4.3 |
| its syncs hang | 1.0 | 4.7 | 4.6 |
| its reads hang | 1.4 | 0.3 | 0.3 |

A late sync has since been hedged ([lost-and-slow-servers.md](lost-and-slow-servers.md)). In this table,
a stuck sync costs `suspect_after`, because the server has taken its stripes by then. A pause at that same
moment would also be given that long. The paused server in the table was stopped before the save, and hedged
around. Two of six restarts with hung reads took 2.7 s. That is probably two reads of one stripe, each hedged
after a second; it was not traced.

With the old client, each of the five tests in `e2e/hung_disks.rs` failed at its limit of 180 s, and one of the
first 1,000 simulator seeds had a call wait 400 s.

## The design

1. **The server measures** (`server/stall.rs`): for how long has its oldest disk job been the oldest? It reports
   that in `Health`, and refuses nothing.
2. **The client decides** (`store/remote.rs`, `store/stalls.rs`). A request that is a second late, or is abandoned,
   starts probes. A stall of `suspect_after` makes the server count as down until it reports that the stall is over.
3. **Unless many disks stall together**: more than parity and one failure domains within 20 s, or so many that the
   rest cannot hold a group. Those are waited for, up to ten times `suspect_after`.
4. **Every request has a deadline** all the same (`store/limits.rs`), for a server that is stuck and does not know.
5. **Hedges** cover a single stripe, which had nothing to be compared with and so waited for itself, and the reads
   of a rebuild.

## Options that were rejected

These were rejected by reasoning, and not built. Each case is now a test.

| option | what is wrong with it |
| --- | --- |
| deadlines alone | One short enough to match a pause fails a disk of 5 MiB/s, where the 32nd stripe in the queue waits 6.4 s |
| hung if *no* job has ended for 4 s | Misses one stuck sync, and a frozen file system: reads and the server's own `stat` go on ending |
| hung if *any* job is 4 s old | The same slow queue again |
| the server refuses all requests once it is hung | Ten servers on one device, whose syncs take 5 s, would all refuse in every round, and the save would fail. Only a client can see whether others are left |
| probing only on the link that has the requests | A server with no room for writes stops reading that link. So a late probe is repeated on a second one |

When a server is found hung, the client also closes its link. Stripes on their way to a socket that nobody reads
would otherwise hold the aggregator's memory for good.

## A wrong guess

I thought that hedging single stripes and rebuilds was enough. With two parity stripes, one server dead and one
hung, a read of just those two stripes still waited. The first was rebuilt, and a rebuilt stripe did not count as
having arrived, so the second never seemed late.

## Limits

- A frozen file system that is only read from is not noticed until something is written. An idle server writes nothing.
- A single disk whose every sync takes longer than `suspect_after` is worked around each time, as if it had hung.
- If three of ten disks hang for good, the first call waits 32 s, where three paused servers cost it 4 s.
- The simulator blocks a whole job, by its kind, and cannot stop one half way. The marker files of a debug build
  block single calls. `fsfreeze` itself is in no test.

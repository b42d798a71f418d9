# The simulator

Real processes show a few hundred interleavings an hour, and cannot show a missing sync at all. The
promises are about the rare ones. `testing/sim` runs the shipped ranks, leaders, coordinator,
aggregators, servers, keepers and ledger on a made-up `Machine`, with virtual time and one seed.

```
cargo test -p sheaf-sim                         # 10,000 seeds, every flaw, and exact replay
cargo run -p sheaf-sim -- --seeds 1000000       # any range, with --from; never --release
cargo run -p sheaf-sim -- --replay 330          # its story; --log debug or trace for more
cargo run -p sheaf-sim -- --scenario drafts     # any of those below
```

| scenario | what a seed is made into |
| --- | --- |
| `jobs`, the default | jobs save and load under every kind of fault |
| `drafts` | the same faults. Owners begin, close, discard and abandon drafts; one or two jobs work on each, and other jobs and drafts compete for the real file |
| `retiring` | both kinds of work, while a retired server is put into service and retired again. Each machine gets the new cluster file in its own time |
| `relay` | scripted: a load, a save, a listing, or a draft's beginning or close is paused, while more disks are lost than parity covers and repair keeps up |
| `relapse` | scripted: what a save has just mended is lost before it is synced |
| `bystander` | scripted: up to eight jobs each have a rank paused for 19 s, and another job must not wait for them ([why](isolating-jobs.md)) |
| `outages` | scripted: two nodes are out in turn, their connections are reset or stuck, or one dies ([why](reconnecting.md)) |
| `no-catalog` | scripted: a coordinator is cut off from the catalog for 100 s, and its save must succeed |
| `stampede` | scripted: 100 aggregators die at once, and the catalog may be asked for 50 swaps at most ([why](full-size.md)) |

A seed belongs to a commit: any change to what is sent, or when, makes it another story.

Seeds 0 to 999,999 keep every promise at 4633a89. [results/simulator.txt](results/simulator.txt) has
what an earlier 190,000 reached. A seed takes about 30 ms of one core. At 82ca7fe, 200,000 seeds each of `jobs` and
`drafts`, 50,000 of `retiring` and 10,000 of each script keep them too ([results](results/simulator-scenarios.txt)).

## Choices

- **An executor of its own.** The role code already reaches time, tasks and sockets only through
  `Machine`, so 200 lines give what no paused tokio runtime does: a process that can be frozen or
  dropped where it stands, and a random order among runnable tasks. No other was tried. Outside a
  runtime tokio's locks are plain queues, and no nondeterminism turned up: 200 seeds give the same
  digest of every turn and message when run in the opposite order on another thread.
- **Stripes of 64 to 1,024 bytes, and the shipped timeouts.** A file of a few kilobytes then has many
  windows and cells. A gap of up to 2^59 bytes is opened in a quarter of the files.
- **Faults wait for cues, not for the clock.** A call takes milliseconds and a recovery seconds, so a
  random time would nearly always miss the call. A fault waits for the nth frame, step or success,
  and is often followed by others within eight seconds.
- **The budget is a record, not a limit.** Faults strike freely, `harm.rs` notes them, and a failure
  must be explained by what overlapped its call. Harm excuses a status, never a byte. Three seeds
  in eight stay within what promise 7 covers, and one may destroy more than parity does.
- **Durability is checked at every success, in a copy.** A blackout in the story would end it, and a
  later one would find the disks synced by something else. So the disks are copied at the first
  rank's return, lose power, lose as many domains as there is parity, and are read by real servers.

## What it found in Sheaf

| seeds | what happened | fix |
| --- | --- | --- |
| 0, and 57 more of the first 741 | A job's name was used again, and a leader got the port of the last run's root. It read that address in the catalog, asked *itself* for a seat, and waited for its own answer until the job was too late. | Only a root answers a request for a seat. |
| 198, 513; 47 of 10,000 | Both copies of a folder's stamp rotted under a running server. It went on confirming, `verify` found nothing, and after a power cut it could not start: a second loss that nobody could have known of. | Scrubbing reads the stamp too, and writes it afresh. |
| 330, 6856 | A node lost power while one of three servers was dark. 22.5 s to notice, 4 s for the root's roll call of the servers, 4 s more for its children's: 30.5 s, against a promise of 30. | Giving up waits a third as long for silent servers. |
| 225896 | One of three servers was dark, and every aggregator had a dead link to another, from before its power cut. Each task failed at once for too few servers, faster than it could dial again, and the call was refused. | A writer that is short of servers waits a second for those that seem down. |
| 173383, in the first million | One copy of a stamp rotted. The write that mended it failed half way, and the next start read the good bytes from the cache and never synced them. Then the other copy rotted. | A stamp that reads well is synced too. |
| 516581, and four more of that million | A read whose checkpoint had really lost too much, and had also expired meanwhile, said `EXPIRED`, although it held the checkpoint. That came in with the fix for a reader that missed repairs. | It says `CORRUPT`. |
| `relay`: 151 of 300 | A draft's close, and the listing behind `sheaf export`, said `CORRUPT` of a checkpoint that repair had kept whole. And a draft could begin from its base as that was before the repairs, and so be damaged for good. | `Hold` follows repairs for all who hold a checkpoint. A draft takes its base's manifest in the transaction that makes it. |
| `drafts`: 18140 | An owner was paused for 35 s in its close, and given up. It took what had been reclaimed for damage, and said `CORRUPT`. A job's failure passes through the catalog, which corrects that, but a keeper's own attempts did not. | They renew their lease once more at the end, and say `PEER_LOST`. So does `verify`. |
| `drafts`: 211, and 14 more of the first 54,000 | Beginning a draft gave up on the catalog after 4 s, where a joining job waits 15. | It waits 12 s. |
| `drafts`: 46213; then `relapse`: 165 of 300 | A save mended what it inherited, because a server was paused. The new stripe was lost unsynced, and another disk was wiped. The mended segment had lost two, so the save said `CORRUPT`, although the checkpoint had lost one. Any save that inherits could have. | A mended segment that is beyond repair gives way to the one that it was made from. |
| `retiring`: 3386, once a pause excused no refusal | A leader was paused for 34 s as it joined, which used up its patience with the catalog. Its one last try met a connection from before the catalog's restart, and it said `UNAVAILABLE` of a catalog that was well. | No try counts for more than the 5 s that it may take. |

Seed 16048 showed a weakness that remains. A server whose every frame and disk call takes up to
3 s is written around, but what it already holds is synced and confirmed there: the call took 35 s.

Jobs also used to hold each other up in the aggregators: see [isolating jobs](isolating-jobs.md).

## What it found in itself

- Frames in flight shared the sender's buffers, so a dead receiver held an aggregator's memory for
  ever, and three seeds hung. A kernel copies. Now frames are copied, and a sender waits for room.
- After healing, rot was forgiven on servers that held nothing and so had not been scrubbed.
- A death in one job was timed against the next job, which began at the same instant.
- Once aggregators sealed their own work early, a server's trailer counted as a fenced write.
- Every tolerable call was given 30 s, which nothing promises. It still is, except while a server
  crawls; then it has the contract's 240 s.
- Small buffers started out as zeros, unlike large ones, which would have hidden a missing fill.
  In tests they now start out as rubbish.
- `relay` at first expected two extents where neighbours are merged, and a close to succeed after a pause of 34 s,
  which is more than its lease.
- A close that confirmed nothing was forgiven every loss since the world began. Now only those since it began.

## A review of the changed checks

By someone who had written none of them.

| change | verdict |
| --- | --- |
| `relay`: a pause of over 20 s is harm | The old check was wrong: a rank that is silent so long counts as dead. But the new one was too loose, since it also excused `UNAVAILABLE` and any delay. Now it excuses only `PEER_LOST` in that run, and the call must end within 30 s of the pause. A given-up close that says `UNAVAILABLE`, put in by hand, fails 2 of 3,000 seeds, and had failed none |
| the same, for `jobs` | Not loosened by that. But there a rank that was paused for over 10 s had always excused `UNAVAILABLE`. It no longer does, which found seed 3386 above. It still excused `PEER_LOST`, although the promise begins at 20 s. That is now 18 s, and 80,000 seeds pass |
| `relay`: neighbours are merged | The old check was wrong: the listing is documented to merge them. The comparison is still exact |
| a close is forgiven only losses since it began | Stricter than before, and the same rule as for a save |

After these, at e7c12fa, 30,000 seeds of `jobs`, 20,000 each of `drafts` and `retiring`, 5,000 of `relay` and 1,000 of
`relapse` keep every promise.

## Bringing the excuses back to the contract

A million seeds had passed, partly because the checker allowed more than the contract does. `harm/excuses.rs` now has
these rules:

| | 0.2 excused | now |
| --- | --- | --- |
| `PEER_LOST` | 10 s of cuts, slowness or catalog outages, or 18 s of pauses, *added up* over the job's life; any reset at a node | 20 s without a break, of the job's own nodes; a reset that did break a link between two of them |
| `UNAVAILABLE`, from a node | any cut or slowing, however short | a cut from too many servers, or from all aggregators, of 20 s |
| `UNAVAILABLE`, from the catalog | 2 s without it, in any call | 20 s without it, in a join or the beginning of a draft |
| `UNAVAILABLE`, from servers and aggregators | too many harmed at any times in the call, even if slowed by a millisecond | too many at one moment; slowed by over 1 s a frame |
| the time limit of 30 s | none, once any of the above applied | holds, plus the time for which the job's nodes or the catalog were out |

Three margins remain. Outages less than 1 s apart count as one, since pings are that far apart. A slowed node adds its
round trip to a silence. A server or an aggregator counts as out for 5 s after its fault, since a dial that began just
before takes 4 s to fail. A quarter of the faults at nodes now last between 12 and 20 s, and a new fault cuts a node off
from a whole role.

With the new rules, 20 of the first 6,000 seeds of `jobs` failed.

| seeds | what happened | fix |
| --- | --- | --- |
| 13 of those | A rank was paused or cut off for under 20 s, and declared dead. A link counted eight ticks of 2.5 s from the last thing heard, which could be a tick before the fault | Ticks are at most 0.5 s, and a job's links get 2 s more than the silence. The latest that a death is noticed is still 22.5 s |
| 7 of those | A join gave up on the catalog after 15 s | It waits 22 s, and a draft 24 |
| by reading; chaos had excused it | A coordinator that was cut off from all aggregators or servers, but not from the catalog, refused the call after 12 s | `UNAVAILABLE` takes 24 s. `NO_SPACE` still takes 12 |
| `retiring`: 61634, one of 300,000 | A node was paused for 19 s, and could then send but not hear. Its pings kept the tree's link open, all tasks failed, and the call was refused for lack of aggregators | The coordinator pings all ranks through the tree every 2 s, and refuses nothing while an answer is overdue. That replaces the extra patience after a task had blamed a node |
| 71583, one of another 300,000 | A coordinator was paused for 17 s while it opened its attempt, ran for 1.1 s, and was paused for 19.9 s. Its lease lapsed, since the first renewal came 4 s after the opening had returned | The first renewal is due 4 s after the call began |

The new rules were wrong twice. They gave a job no time to wait while it was cut off from every server (seed 49801). And
they took a cut between a server and the catalog for harmless, although that server takes no writes (seed 48772).

Resets between a job's nodes, and outages of two nodes that added up, were excused for longer. [They no longer are](reconnecting.md).

## Whether the checks can fail

The six built-in flaws are caught in every test run, each by the promise that it breaks. These were
put in by hand, once:

| bug | a seed that caught it | as |
| --- | --- | --- |
| a read does not zero its holes | 0 | no collateral damage |
| a commit ignores that another came first | 116 | no collateral damage |
| "the newest" reads the oldest | 4 | a status without a reason |
| reclaiming ignores what readers hold | 85 | a status without a reason |
| reclaiming ignores open attempts | 1 | a status without a reason |
| no reclaiming | 0 | healing |
| no repair | 1 | healing |
| a rolled-back catalog is accepted | 4 | a success that the model never saw committed |
| work is granted again before servers hear of the fence | 142 | fenced |
| a buffer stays on loan after its call | 2565 | buffers left alone |
| a draft ignores `truncate` | `drafts` 4 | a commit that no close was due to make |
| abandoned drafts stay | `drafts` 5 | healing |
| drafts are removed while their owners live | `drafts` 6 | a status without a reason |
| a close ignores that another came first | `drafts` 12 | a record that cannot be read |
| a close commits without confirming | `drafts` 36 | durable |

## What it does not cover

Memory (promise 6), TLS and framing, etcd and redb, `OsDisk`, the C interface, the MPI-IO layer above
drafts, named arrays, and servers or aggregators that some copies of the cluster file do not list at all.
Its clock stands still within a turn, so it missed a subtraction of two readings in the wrong order, on which
real processes panicked at once.
One call to the disk's thread is atomic here, so crashes within it, and races between such threads,
are left to the server's own tests. The catalog is rolled back only while the cluster is quiet.

# One rule for refusing

## The problem

The [first rule](refusing.md) had grown a special case for each seed that had ever failed: 490 lines and over 30 fields in six structs. It still failed, in both directions,
and the simulator's suite passed only on the seeds that it happened to use. Two of those were listed as expected to fail, so one empty task in `save_window` failed the suite.

| family, on fresh seeds | failed with the first rule |
| --- | --- |
| `dead-and-crawling` | 20 of 100 |
| `old-racks` | 4 of 6,000, and none of 4,000 others |
| `crawling` | 1 of 3,000, and none of 1,000 others |
| `racks` | 1 of 4,000 |
| `jobs` | 2 of 10,000 |

| seed, on the code of that time | what the replay showed |
| --- | --- |
| `crawling` 183 | A cut-off aggregator had used the time up, so one failure of the other refused the call |
| `crawling` 1085 | Two rounds failed 30 s apart, with too many servers out only for a moment |
| `old-racks` 861 and 5101202, `racks` 5101750 | A crawling server let some work through, and each success started the clock again |
| `old-racks` 3942 | A server with a hung disk was paused. Its own count of the stall left the pause out, so nothing failed for over 60 s |
| `old-racks` 2860 | The simulator was wrong. A server came back with a change that only it had, after the last `sheaf recover`, and the simulated operator waited for the jobs that waited for it |
| `old-racks` 1178, on later code | As 2860, but between two rollbacks: the second waited for a moment in some call, and no call could begin. The operator now recovers there too |
| `old-racks` 7281 | The simulator was wrong. A save that had sent its commit waited for a quorum, as promise 7 allows. The check allowed that only if it ended in a conflict, and not if a restored catalog had forgotten it |

## The rule

An attempt is refused once it has lacked what it needs for a set time, while its coordinator was in touch. `core/retry.rs` has it.

- Failures add time to the work that has failed and is still undone. The limit is 24 s. Success at other work takes nothing off, and finishing that work takes off all of it.
- Servers that the attempt needs may be out for 32 s ([40 at first](last-steps.md)). The coordinator probes them once a second while it is held up, and counts one that takes over 2 s to answer as out.

Three choices removed most of the special cases.

- **The clock ticks.** The first rule saw only the times of failures, and had to guess whether a gap was a slow try or a pause of its own process.
- **Time belongs to the work.** A hopeless task among thousands, rare successes among hopeless tasks, and rounds that keep rebuilding had a clock each.
- **An aggregator's own failures never reach the clock.** Before, they used the time up, and later rules tried to give it back.

It is not as small as was hoped. `time_added_by` still has five cases, and `TaskTries` four.

## What was tried

A server that is needed and crawls was the hard case. With delays just over 1 s it cannot be told from one that must be used. So a save must either be refused by 52 s, or succeed.

| version | seeds of `dead-and-crawling` that failed |
| --- | --- |
| the first rule | 20 of 100 |
| a server is out from its first answer of over 2 s | 20 of 200: that answer often came after 15 to 60 s |
| its time counts from when it first lagged by 0.5 s, and a manifest's groups are written eight at a time | 15 of 500 |
| a call that has passed the 40 s with a slow server gets 16 tries | 10 of 600: one refused stripe still failed a whole manifest, so nearly every try failed |
| a writer tries such a server again; probes are timed on one link; waiting 8 s for it counts like a failure | 0 of 600 |

The changes within a row were not measured apart.

## Wrong guesses

- Probes first raced two links, as the stall monitor's do. The faster of two answers hid most crawls.
- The model (`testing/model/tests/refusing.rs`) found three faults. A cut-off aggregator's first failure and one failure of the live one added up to 24 s.
  A hopeless task that first failed on an aggregator which had done nothing yet was refused after over 60 s. And a failure that added no time did not count as harm from a shortage.
- A renewal of the lease also waits for servers, if the catalog has just started. Taking that for being out of touch would put a refusal off for ever, so a read of the catalog now decides.
- One call in 3,000 of `jobs` waited 29 s for servers, and only then began to wait for its dead aggregator. The two waits now run side by side.
- Two failures with a long try between them were first taken for two slow tries. Seed 755 of `segments` had a folder hang for three minutes there, and was refused wrongly.
  So was one of 6,000 others, whose 18 s of making room were added to an outage of 20 s.

## Options that were only reasoned about

| option | what is wrong with it |
| --- | --- |
| only the servers' health | The coordinator sees neither rot, nor failing syncs, nor an aggregator's links |
| refusing whenever a needed server lags | A server behind a slow link would refuse saves that succeed |
| never giving a failed task to an aggregator that has failed | It changes the schedule of every save, to simplify a rare case |
| excusing known failures by their circumstances until they are fixed | It would hide new ones in the same circumstances |

## Two later additions

- `retiring` 1903: tries that were slow to fail overlapped, and each excused the other. `TaskTries::is_hopeless` ends that once the servers have failed three aggregators for 24 s
  and no other works. The model does not cover this rule.
- `jobs` 20321: a slow server earned a save more tries although a failed disk and a lost server left no quorum. The supply now counts failed disks there.

## Limits

- The model has ticks of 4 s, up to three aggregators and one fault at a time. It leaves out steps, rounds and lack of space, which have unit tests.
- A save that needs a crawling server is refused after 37 to 45 s, where it used to succeed after minutes in some runs.
- A call that has passed the 40 s with a server that only lags is refused late if 16 tries fail in a row.
- Pauses of a rank, and faults while a refusal is recorded, have [their own entry](last-steps.md).

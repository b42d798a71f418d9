# One deadline for all of a call's waits

## The problem

About one fresh seed in 15,000 broke promise 7, mostly by a late refusal. Each change to Sheaf makes all seeds fresh, so the suite often failed after a
sound change. Each such seed had been given a rule of its own in [the refusal clock](refusal-clock.md), and there was always another.

## Finding the kind

The first guess was that refusals crowd up against the 60 s, and that a few spill over. So the calls that come close were listed (e376cbd8).
That guess was wrong: in 7,300 seeds of six scenarios no call came within 11 s of its limit. Late calls are rare combinations of faults.

The scenario `shortages` makes those common. Its faults come in bursts, last long, and mostly hit servers and aggregators. It failed 18 of 14,500 seeds:
16 calls ended up to 293 s late, and two were refused without cause.

| what the replays showed | example |
| --- | --- |
| Two lacks excused each other | A dead aggregator's failure wiped out the time that a full disk had just cost, for six minutes |
| Waits followed each other | 37 s for hung disks, and then 24 s more because one disk had failed, which the supply did not count |
| A slow try counted for little | A round that found no room took 25 s, and counted for 6 s, or for 1.5 s beside a slow server |
| A refusal waited for a try to fail | The time was up, but the attempt first made room once more |

Every limit watched one lack, and started again when the lack changed. Nothing bounded their sum.

## The rule

`core/retry/deadline.rs` has it. A failure that the clock counts, a lack of room, and a wait while too many servers are out are all *signs*, and signs that
follow each other closely make one *spell*. An attempt is refused once its spell is 40 s old, if its signs span 24 s and no task has been done since the last.
For a lack of room they need span only 12 s. This is checked every second. It replaces the timer that `is_hopeless` had.

| option, only reasoned about | what is wrong with it |
| --- | --- |
| refuse 40 s after the first failure | Beside a dead aggregator, a healthy save on slow disks has failures for minutes |
| refuse after 40 s in which no task was done | In five of the late seeds a small rebuild succeeded half way |
| let the deadline replace the other limits too | Every refusal would take 40 s, and then leave no time for the pause of a rank |

Four smaller changes came with it.

- The supply counts a failed disk as out, whatever else it says. For a read it never says that too few are left for a save.
- A server that was only late in one round was left out of the next rebuild, even if the rest were too few. It is used again once a task fails.
- A hedge is dropped if it falters after its late server has answered.
- A refused attempt makes no more room.

## What it gave

Without the third of those, 6 of the first 15,000 seeds of `shortages` failed. Five were under 4 s late, one 26 s, and none was refused without cause.
The third change, and the 12 s, were made for three of the six.

The model now covers overlapping tries, and a full disk beside a dead aggregator. It found a fault in `is_hopeless`: with two aggregators cut off from the servers,
one failure of the third refused a call that this one was about to finish. The deadline now waits until each that has a task has failed twice.

## What is left

- Probes do not show that a server is full, or cut off from the catalog. If slow servers also draw each try out to 30 s, the second sign comes too late.
- A very slow aggregator that nothing can replace gives too few signs.

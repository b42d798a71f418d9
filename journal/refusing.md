# Refusing in time

With one failure more than parity covers, a read or a small save could wait for ever, so its job could not fall back on the
checkpoint before. Promise 7 now gives such a call 60 s.

## How we knew

It was reproduced by hand. The simulator had not noticed, because it set no limit on a call that was allowed to fail. Now every call
on a cluster has one (`fault_log/time_limits.rs`), and the scenario `too-few` kills, hangs or rots too many servers under each kind
of call. On the old code it failed 107 of 600 seeds. The limit alone failed 4 of 3,000 seeds of `jobs` and 7 of 3,000 of `drafts`; some of
those were waits that the promise allows, and the first version of the limit did not.

| cause | change |
| --- | --- |
| Repair committed a new manifest although it had mended nothing | It commits only the checkpoints that it mended. A file that it cannot mend rests, twice as long each time, up to a minute |
| A call took every new manifest as a reason to start again, with a new 24 s | It starts again only if the failed task needs a segment that was replaced, once, and on the same clock |
| A task that had run for 8 s counted as a success | A running task counts for nothing |
| Each of five rounds of rebuilding had 24 s of its own | All steps share one clock |
| Many hung disks were waited for 40 s, then 24 s began, and each further disk got 40 s | That wait counts as failing, and is given once |
| A listing of a server's folder reset the timer of a stuck sync, so the disk never counted as hung for long | Progress excuses only its own kind of work |
| With more suspects than parity, every group waited 4 s for a rebuild before asking the stripe's own server | That server is asked at once |
| A change to a draft waited for a quorum for ever | It is refused, unless the draft may have committed |

## The first rule

It has since been [replaced](refusal-clock.md). The first error starts the attempt's clock, and only a task that is done for the first time, or a failing step
that passes, stops it. After 24 s the attempt is refused as soon as one of these holds:

- every aggregator that has a task has failed once more. So a task may take minutes while a dead aggregator keeps failing. A newer race
  for the same task is not waited for, once the servers have failed three aggregators;
- one task has failed all that time, twice on an aggregator that had just done another. So a hopeless task does not wait for the rest of 4 TB;
- the coordinator itself has seen too many servers out for 24 s. So a try that is slow to fail is not waited for.

The first also applies when the servers have kept some task undone for 24 s, and every aggregator that did another has failed since.

A healthy call pays for one timer. The servers are asked nothing until a task has failed or none has ended for 16 s.

| version | seeds of `too-few` that failed |
| --- | --- |
| before | 107 of 600 |
| one clock, the first of the three rules, and no empty repairs | 10 of 1,000, of which three were allowed waits for a quorum |
| the second rule, and an inherited segment's rebuild is retried like any task | 6 of 1,500 |
| the third rule, and the stuck sync's timer | 4 of 3,000 |
| slow tries count for more, and `verify` has a limit (other seeds, after a change to what they draw) | 1 of 2,100 |

## The late refusals that were left

A sweep of 8,000 seeds found four, of 61 to 73 s. The last three rows come from `racks` and `drafts`.

| cause | change |
| --- | --- |
| Most rebuilds were hopeless, but one in the queue succeeded now and then, and stopped the clock. The coordinator cannot see rot | The time is also up if the servers have kept a task undone |
| One hopeless task was raced by twelve aggregators in turn, and each was waited for | A newer race is not waited for |
| A save wrote its own cells again although inherited segments were failing, and that stopped the clock | It does so only once those are rebuilt |
| Three tries of 25 s each take 75 s. That fits a direct read which took 77 s on an earlier build, but its seed no longer replays | Two tries of over 16 s are enough |
| A commit's conflict was recorded, and then waited 400 s to be copied, although the call had saved nothing | A conflict is confirmed first. Without a quorum the call gets `SHEAF_UNAVAILABLE` |
| The same for a draft | Its refusal is not recorded, since only its owner asks |
| One crawling server drew each try at opening an attempt out to 25 s or more, and a refusal to 92 s | A try waits 16 s for the servers |

The last was hidden by the simulator's own limits, which now allow less:

| it allowed | it allows |
| --- | --- |
| 240 s for any call while any server was slow | 60 s for a refusal. Another call gets as much longer as servers were slow |
| errors because of a wiped or rotted server, until the end of the round | until a call begins with no attempt open and every part back |
| any read to wait for a catalog to be verified | only one whose job may have lost a rank, and a commit |
| 60 s after a quorum had come back | 30 s |

The scenario `crawling` checks the other side: disks take 0.5 to 3 s for a stripe, one aggregator or server may be lost, and no call may be
refused. Its first version failed nearly every seed. With stripes of 128 bytes, one write of an index took as long as dozens of stripes, so the
disks really had hung. It now has stripes of 4 KiB, and its disks take calls in order.

## A save that never ended

Three of 2,500 seeds of `crawling` were not refused, but did not end in 4,000 s. Each had four servers, of which one was dead, and a repair
that competed with the save. A seal or a confirmation had a fixed deadline of 40 s, on the ground that a rebuild is quicker than a longer wait.
On these disks it was not. In one seed the save had written for 696 s, and gave up on a server that was working through its queue. The rebuild
went to the same disks and took over 1,300 s, and then the same server missed the deadline again.

Now a save waits for a server as long as it has spent on writing and on its rounds, and for 40 s at least (`timeouts::commit_deadline_ticks`).
A missed deadline counts as time spent, so the wait doubles from round to round. Silence and hung disks are noticed by other means, as soon as
before. The three saves now commit in their first round, 6 to 15 s after they used to give up, and none of the first 2,000 seeds fails.

Two options were only reasoned about. Doubling the 40 s in each round pays for a whole rebuild to gain 40 s. No deadline at all lets a server that
is stuck, and does not know it, hold a save for ever.

## Waits that added up

Three seeds in 8,000 still ended late. A listing succeeded after 90 s, and two calls were refused after 62 s and 60.5 s. The first two
were traced frame by frame. The rule was not at fault: short waits for the same silent servers followed one another.

| cause | change |
| --- | --- |
| All of a group's servers were suspect, and one could still read. Each group of each index waited 1 s for a hung disk before asking it | No fetch is held back to see whether a suspect answers |
| A hopeless read waited 4 s for a suspect source, and then 4 s for the stripe's own server | The same: they are asked together |
| One task made three such reads in turn, and failed after 24 s. Readers of one index take turns, which fits the trace | Those that waited for a read share its failure |
| A refusal waited 4 s to find that there was no quorum, and 4 s more for copies that it did not need | The second wait is 1 s |

The third seed's first task failed only after 28 s. That looks like the third row, but the seed was lost, and the other two had moved by the
time of the change. So unit tests hold the first three rows, and no replay shows the three calls ending in time.

Late seeds are too rare to count, so we measured the slack instead, by taking seconds off the simulator's limit. With the first three changes,
21 of 2,000 seeds came within 8 s of it, and two of 4,000 others within 5 s. The longest call took 56.1 s, and 53.1 s with the fourth change.
The five that were looked at had all waited 40 s for many hung disks.

Seed 740 of `old-racks` decided to refuse after 49 s and took 27 s more to record that: a crawling server passed the check for a quorum,
and its copy of the refusal was then waited for without limit. A refusal now waits 4 s for its copies, and then warns the ranks instead.
Two more calls there took 16 and 27 s to open, so after such an opening the clock starts at once, and not at the first failure.

## Options that were only reasoned about

| option | what is wrong with it |
| --- | --- |
| a fixed deadline for the call | It refuses a healthy 4 TB save |
| refusing whenever too many servers are down | A full save needs only two failure domains and a quorum, and a read may not need the missing ones |
| one rule: too many servers out for 24 s, and no progress | In three of the four late seeds one of the servers had only rotted, which the coordinator cannot see. In three, other tasks kept succeeding |
| asking aggregators how many bytes they have moved | A task that fails half way moves the same bytes again, and a rebuild counts its bytes only at its end |
| waiting less than 40 s for many stalled disks | It fails every save on a device whose syncs take that long |

## A wrong guess

I expected one shared clock to be enough. But rebuilds that could succeed kept arriving between those that could not, and each was
real progress.

## Limits of the first rule

- One of 10,000 seeds of `too-few` still ends late, as it did before the last changes. With one disk hung and another rotted, a direct read was refused
  after 86 s. Its tries took 13, 12, 36 and 24 s to fail on the same stripe. Why they differ has not been traced.
- Before those changes, one of 8,000 seeds refused a small save after 66 s. It took 25 s to get to its first write and 7 s to rebuild, and only then found
  no quorum and began its 24 s. That seed no longer replays, and such a save may still be late.
- When many disks hang, the slack is about 4 s. They are waited for 40 s, and failing and recording the refusal take up to 16 s more.
  The longest such refusal that is known, of a save to a draft, takes 55.6 s.
- A server that never confirms could double the time of a long save, if its disk was at work. Now only syncs and confirmations count as that work, and a rebuild begins beside it after 20 s.
- A draft's ranks give their own seals only 40 s. The close rebuilds what those missed, and then waits as a save does.
- By the sum of its waits, a call can still be refused late if one crawling server draws out its opening, each try and the record of the refusal. No seed shows it.
- A call cannot be refused before it has tried what is lost.
- With more servers out than parity covers, a call in which no task ends for 48 s is refused after any error from the servers,
  although it might have succeeded.

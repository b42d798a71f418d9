# Seeds that are drawn anew

**Problem.** Almost any change to Sheaf turns each of the simulator's 89,000 seeds into another run. The suite passed on its own seeds, but fresh ones failed: 5 of 1,520 in `crawling`,
and one in some thousands of three other scenarios. Two seeds were also pinned to fail. So most changes would have failed the suite, whether or not they were right.

**Decision.** No test names a seed. Each cause is fixed and has a test that fails without the fix on every seed. A cause that stays open is recognised by evidence.

## The causes

The seeds that are named are those of 5ba9d2ef. The last column was measured on a build that had the scenario and none of the fixes.

| seeds | cause | fix | test | fails without it |
| --- | --- | --- | --- | --- |
| `crawling`: 91000005, 92000046, 92000112, 94000081, 94000428 | On disks that take 2 or 3 s for a stripe, one operation now and then took 4 to 8 s. That counted as a hang, which ended a seal or a read-back. The server's whole share was written again, and the next round met the next such operation | A server reports its disk's *pace*: the third longest of its last 32 stalls. The disk has hung only after 4 s and three times that pace | `uneven-crawl` | 8 of 8 |
| `folder-strands`: 1455401018 | A draft began as a copy of a checkpoint in `SHEAF_FROM`. Each window listed the whole rest of the file, and so read every later index again. The 40 segments took 8 s each at first, and 0.1 s at the end | A window lists only as far as it needs, in steps that double | `copied-base` | 8 of 8 |
| `segments`: 1455401216 | An open in a full folder spent the reserve a file at a time, and looked at up to 80 files in turn before each. That took 34 s, and the wait for a dead job's room 30 s more | It looks at 32 side by side | `full-at-open` | 12 of 12 |
| `drafts`: 1666, which was pinned | A save waited for a dead job's whole lease, although its full disk had room again | The wait ends when any server has more room. Such a wait does not count as the last clean-up, up to three times | `room-returns` | 20 of 20 |
| `stuck-long-tasks`: 6, which was pinned | The restarts of other tasks doubled a task's limit, up to 16 times the usual one. But the usual task had itself waited 30 s for windows, so a stuck call got 710 s | Other tasks add 60 s at most. Only a task's own restarts double its limit further | two tests in `core/hedge/stuck_files.rs` | they are exact |
| `stuck-long-tasks`: 3 of 300, once it had that many | With `keep` at 1, a read-back was given up after 10 s and twice the time of the writing, although it was getting on. Reads are not pipelined as writes are, so in a distant folder no older checkpoint would ever expire | It is given up only after so long a silence | `slow-read-back` | 12 of 12 |
| `flat`: 1 of 12,000 | A save was put aside, and a purge took its manifest meanwhile. When it went on, it said `SHEAF_CORRUPT`, although no checkpoint was damaged | It says `SHEAF_UNAVAILABLE`, as for any other file of its own | a test in `folder/src/tests/changes.rs` | it is exact |
| `segments`: 1 of 12,000 | Two outages of 19.8 s had a break of 1.4 s, in which the save wrote but no renewal of its lease fell. So they passed for one, and its conflict became a refusal | A description that has been written ends an outage, as a renewal does | `missed-break` | 50 of 50 |
| `flat-user`: 709 at fa1f430f | A person put an expired image back at a free `DIR/FILE` while a restart published its successor, which destroyed it. The successor's claim to that file had been withdrawn, but since ade21675 only by a spare mark on its checkpoint's directory. Its staged link lay in the turn, where there is none. Neither caches nor exchanges played a part | A staged image's claim counts only in the save that has made it, and only while no directory has its spare mark. That takes calls only if the image does claim the file. The first fix found the spare mark through the description, and so still destroyed the file if that or the whole directory was lost meanwhile | a test in `folder/src/tests/changes.rs` | it is exact |
| `flat-race`: 40 at fa1f430f | A save read the images in doubt only among those that should stay. One of them was edited, so an older one stayed instead. That was in doubt too, was not read and did not count, so yet another stayed. No pin was involved | For each image that proves spoilt, the one that stays instead is read | a test in `folder/src/tests/making_up.rs` | it is exact |
| `segments-closes`: 356 at fa1f430f | An error put off the expiry of a replaced close. The next save looked at no older checkpoint, since the file had fewer than it keeps | It looks if a number that its base has replaced is still there. To look always would cost every early save a read of each description, so two misses in a row are still not made up for at once | the same file | it is exact |
| `retiring`: 1455401034 | The only aggregator was so slow that its links kept falling silent. The call was refused after 72 s | **None**: see below | `crawling-aggregator`, which is expected to fail | 19 of 2,000 |

All five seeds of `crawling` ended in the read-back, which was the first guess at their cause. But the first round of 91000005 was lost in a seal, so a new read-back would not have ended it.

A save of long tasks still waits about four minutes before its first restart, since too few tasks end to show the pace. The seven saves of a seed took 140 to 2,800 s in four seeds that were timed.

### Other ways to treat a slow disk

None of these was built.

| option | why not |
| --- | --- |
| count stalls of 0.5 s, and not 2 s, towards "many disks are stalling" | Busy disks have those all the time, so a disk that has really hung would be waited for 20 to 32 s |
| remember a shared stall for longer than 20 s | A client sees only the stalls that its probes happen to meet. The server sees all |
| put the question again once the disk is back | It races a rebuild on the same slow disks, and a read-back would begin afresh each time |

**Cost.** A disk that has lately had three operations of 1 s counts as hung after 7 s, and not 4. Hedges go round it as soon as ever.

### The aggregator that crawls

With up to 3 s of delay each way, the answer to a ping can take longer than a link's 4 s. Tasks then fail at random, and the call takes 70 to 360 s to succeed or to be refused. Three fixes were considered.

| option | why not |
| --- | --- |
| refuse within 40 s once the aggregator crawls and a task has failed, as for a server | It would refuse calls that succeed today, on aggregators that are only overloaded |
| once a refusal would be late, allow 16 more failures, as for a server | If that aggregator is then cut off from the servers, the refusal misses row 21's minute |
| let a link's limit on silence grow with its round trip | This is the cause. But every limit on noticing a death rests on that limit, so it is a design of its own |

The judge now says so when a late call had no aggregator but one with 1.5 s of delay or more, for at least as long as it was late. `known.rs` lets one seed of a sweep fail with those words, and one more in each thousand.

## Tests at their old strength

| test | old demand | today |
| --- | --- | --- |
| `timed-silent-node` | the save ends 4 s after the cut | fails on every seed, by the read-back's 5 to 9 s |
| `timed-long-calls` | a save of 120 s of disk time takes 150 s | fails, at 273 to 281 s |
| `tight-long-calls` | room for the bytes and their parity, and not 4.4% more for indexes and trailers | 2 of 40 seeds got `SHEAF_NO_SPACE`, each after a server was lost late in the save. Those cases now have five times the weight |
| `stuck-long-tasks` | 300 seeds, none excused, and one rank reads the file back | holds, but for saves of 4,000 files at the highest latency, of which 8 in 600 seeds were read late. Two guesses at which saves those are, by their stripes and by their domains, were wrong. The scenario now counts the files, and lowers the latency |
| `lone-reader` | that corner. One rank reads the 4,129 files in 33 to 41 s. With the smallest stripes their manifest takes 23 s more | 6 of 30 seeds are late |

All but the fourth are expected failures, beside their looser twins, which must hold.

## The sweeps

Each commit draws all seeds anew, so every run here was of fresh ones. They ran on a crowded machine, while other changes were landing.

| tree | what ran | what failed |
| --- | --- | --- |
| the first five fixes | the whole suite, about 90,000 seeds | 6 of `stuck-long-tasks`: three for the read-back, and three for thousands of files |
| with the read-back's fix | all tests of folders, about 18,000 seeds, from seed 7,000,000 on | 5 of `stuck-long-tasks` for thousands of files, 1 of `flat` and 1 of `segments` |
| with pins and provisional closes | all tests of folders and of closes, about 25,000 seeds, at fa1f430f | 3 of `stuck-long-tasks` for thousands of files, and one each of `flat-user`, `flat-race` and `segments-closes`, whose causes are above |

Two other rare causes turned up in about 24,000 seeds of `flat` and `segments`, so others are likely to be left. The tests on servers ran only on the first of these trees.

## After the redesign

The seeds that are named are those of da1aa088, on which the whole suite failed for the first two.

| seeds | cause | fix | test |
| --- | --- | --- | --- |
| `old-racks`: 571 | The catalog went back to the rendezvous of an earlier run of the job. A recovery brought the new run's record back, and left that rendezvous. The root wrote its own again, which is no logged change, and a second rollback lost just that. The root then took the old one for its successor's, and never wrote again | A recovery removes every rendezvous. So one that lies beside a run's record is its own or a later one | `catalog/src/ledger/runs.rs` |
| `old-disk`: 741 | A commit waited for its last copy while the catalog went back. The coordinator kept renewing its lease meanwhile, and so marked the restored attempt as renewed in the new incarnation. Then the copy came, and the call succeeded. Nobody renewed that lease again, and its lapse was taken for a death | A renewal beside a pending outcome does not vouch for the incarnation, so the lapse ends only that attempt | `catalog/src/ledger/outcomes.rs` |
| `old-disk`: 1000979, with those two fixes | One swap failed as the root recorded its run, which started its 22 s. The next try spent 4 s on a silent server while the catalog was well, so an outage of 19 s ended the join. The root's reads time outages rightly, but prolonged the recording only once one had ended | They prolong it as soon as one of them fails | the case `BlipAndOutage` of `bearable`, which fails 20 of its 125 seeds without the fix |

For the first, the root could instead have written its rendezvous again after every restart of the catalog. But then the root of a dead job that is still waiting would take the name from its successor.

### A queue that is longer than a write's deadline

Later merges drew seed 156 of `crawling`, whose save had not ended after 4,000 s. All disks seemed to hang at once, and the stripes that were then sent again made the queues longer than a write's 120 s.
One of ten servers was dead, so a group of 8+1 had no spare, and one overdue stripe cost the whole group. That was written again, which kept the queues as long: 946 writes were given up by then.
The fixed deadline and the rewriting of a group were both in da1aa088.

A write's deadline now runs from when its server last stored a stripe that the same process had sent no later. There are only so many of those, so every write still ends, and one that is overtaken gets no more time.
Nothing changes until a write has waited 120 s. The tests are in `store/src/servers/remote.rs`. Reads keep their fixed deadline.

### Its sweeps

Each began at a seed of 1,000,000 or more, on a crowded machine.

| tree | seeds | processor seconds | what failed |
| --- | --- | --- | --- |
| de6ec95e, with the first two fixes | 38,300 of 24 scenarios, of which 13,000 roll the catalog back and 11,000 are `jobs`, `drafts` or `retiring` | 7,070 | seed 1000979 above |
| the same with the third | 3,000 of `old-disk`, and 500 of `shortages` | 930 | none |
| 80e1b90d | 21,550 of folders and of scripted scenarios | 1,430 | 1 of 400 in `late-ends`, for the aggregator that crawls, which is an open bug |
| 98cd5ff9 | 16,700 on servers, of which 3,000 are `late-ends` | 2,600 | none |

So 80,000 seeds found one new cause, and no loss. That is too few to show that the rate has fallen from two in the suite's 89,000.
The timed scenarios and those of long calls were not swept. A profile of `old-disk`, at 0.28 s a seed, has no function above 4%, and the allocator takes 14%.

### Two saves that have both lost a file

Seed 165 of `lustre` failed at 26e5feec, with a refusal after 85 s. A purge took a file from each of two rival saves just before their commits. Each kept trying in its turn, until the other put it aside.
It then resumed and began a new step, so its 24 s began anew. That ended only when their doubling patience had outgrown the 24 s. The code was the same at da1aa088, and only the seed is new.

A save that has found a file gone now looks for it again when it resumes, before it asks for the turn. So it is refused outside the turn, where nothing puts it aside, and its time begins anew at most once. The test is in `folder/src/tests/changes.rs`.

One clock for all the rounds of a commit would also cover other errors that last in the turns of two rivals at once. No seed has shown those, and it was not tried: it changes when every resumed save is refused, and so needs a sweep of its own.

### A save that ends its own turn

Seed 782 of `flat-user` at 26e5feec kept one checkpoint too many, and lost nothing. The cause is in code that da1aa088 had too.
A person's file stood in the flat file's place as a save published, and was deleted just afterwards. So the save caught the file up, which ends its own turn, and left its expiry to the search for overdue checkpoints.
By then the person had put another file there, and that search expires nothing unless the newest image has the file's name. In its own turn the save would not have asked that.

Now the search omits that one condition for the save whose catch-up has just succeeded, while its checkpoint is the newest. All its other checks stay, and every other search still asks for the name.
The test is in `folder/src/tests/making_up.rs`.

### Rebuilds that all fail slowly

Seed 495 of `old-disk` was refused after 77 s, 6 s late. The servers had been out of touch with a catalog that they could not verify since its 8th second. Five rebuilds took until the 38th to fail, and each failure was excused, since another aggregator had worked.
Saving again then began with no sign of a lack, and its own first failures were excused too. The refusal's clock has not changed since da1aa088.

Rebuilds that are given up now begin a spell, if nothing has got done for 24 s and none has begun. Any task that is then done ends it. The test is in `core/src/retry/tests.rs`.

### A reading of these fixes

A reader who wrote none of them read the four fixes above, that of [a restart's costs](long-queues.md), and the two last of [held writes](held-writes.md). It ran nothing, and found no loss, wrong answer or hang. It left these doubts:

- A catch-up can report success although its own staged image was deleted too. With `SHEAF_KEEP=1` the previous checkpoint then expires while `DIR/FILE` still shows it. The new one is whole. That takes two deletions in `.work` under a running job.
- If a holder's flush stores one window and then gets no memory, its object stays open on the servers, and two quick restarts can still make it unreadable. This one has since been [shown and mended](other-projects-tests.md#what-was-mended).
- A later write's answer can hide an earlier one's, so a write may be given up sooner than its new rule says. It is never sooner than before.
- A spell that given-up rebuilds have begun, and then a cut of 19 s, might together refuse a call. Whether a fault that must be survived can begin such a spell was not established. A hung disk during rebuilds would be the test.

## The sweep for 0.3.0

The whole suite ran on 5317677e from seed 230,110,000 on, with 15% more seeds than usual. That is 106,246 seeds of the scenarios that must hold, and took 23,300 processor seconds.
**None lost data, gave a wrong answer or split an outcome. Two had a late call.** A third, among the seeds of an open bug, was late in a way that its test did not know.

| seed | what happened | now |
| --- | --- | --- |
| `flat-closes`: 230111786 | A close waited 30 s for a killed holder of the turn. The folder was then full for 18 s, and the close went on only 35 s later, as it ended another dead job's draft. It succeeded after 68 s, of 60 | This looks like the listed wait for two dead jobs, which had no test. It is now in `late_seeds.rs` |
| `jobs`: 230119271 | A save met a full server just after another job's node had lost power. It went on only when that job's lease had lapsed, although a third job had committed its number in the second second. It got `SHEAF_CONFLICT` after 32 s, of 30 | Listed, and in `late_seeds.rs` |
| `crawling-aggregator`: 230110312 | A call whose only aggregator crawled was refused after 327 s | That is the open bug of this scenario. The judge did not name that cause, and why was not traced |

The causes were read from the seeds' logs, and not proved by a fix. None was fixed, since a change there draws all seeds anew, and the last such change took hours to settle.

# The recorded check, before and after the fixes

Each run was made by someone who had written none of the fixes, on one machine of 32 cores with a load average of 150 to 510.
These runs used [the check](../testing/check/README.md) as it was before it was widened.

| commit | seed | backends | calls | faults | violations |
| --- | --- | --- | ---: | ---: | --- |
| f2a3dec | 270105 | all six | 36,393 | 1,450 | 19 of `sheaf rm` removing a later save, 29 of an expired checkpoint called never committed, one late death, and one false alarm |
| 0855659 | 270106 | all six | 21,260 | 1,157 | six [late deaths](bugs/hiccups-hid-a-dead-rank.md), of 31 to 50 s |
| 796d6ca | 270111 | the four clusters | 11,725 | 776 | none |
| 796d6ca | 270112 | the two folders | 23,764 | 774 | none |
| 47821ca | 270121 | all six | 49,760 | 1,642 | [a reader that saw a draft](bugs/paths-reader-saw-a-draft.md), and one death noticed after 33 s, beside a cut from the catalog |
| cef49b6 | 270122 | all six | 48,676 | 1,592 | one false alarm: the check does not know the message of an export whose checkpoint was removed and saved anew |
| 6562453 | 270201 | all six | 29,128 | 1,460 | none |
| 2990194 | 270211 | all six | 35,314 | 1,455 | one [late death](bugs/own-outage-hides-a-death-or-a-break.md), beside an outage of the catalog |
| 2622328 | 270221 | all six | 44,523 | 1,680 | none |

The check then gained errors of the file system in mid-call, full disks, rot before a partial save, a named array, and a reopen after a failed close.
On 0855659, eight more runs made about 84,000 calls under 2,900 faults. No store lost a confirmed checkpoint, or gave a wrong byte. They found:

- a load that gave `SHEAF_INVALID` after it had filled memory;
- a mount that took a closed file for absent;
- a passing denial that split a join;
- `sheaf rm` and reads that failed in a full folder.

Each has its entry in [bugs/](bugs/). On a full disk an ordinary path is left to MPI, with the notice, and a write in place then tore the file. Promise 13 allows that,
so the check opens no such path while the disk is full.

On 6562453 the widened check made 45,854 calls under 1,963 faults, with seeds 270202 and 270203, and found nothing.

## Later runs

| check | seed | commit | calls | faults | violations |
| --- | --- | --- | --- | --- | --- |
| saved | 270301 | d613a81f | 20,541 | 1,145 | none |
| widened | 270302 | d613a81f | 18,052 | 1,003 | five, at a load of up to 380. One outcome came 36 s after a pause, which is the known late death. Four calls took 20 to 22 s of 20: probably starved, but that was not proved |
| saved | 270321 | 32af93ef | 48,684 | 1,634 | none |
| saved | 270401 | e1a029f6 | 8,740 | 709 | 110, at a load of about 500 |
| widened | 270402 | e1a029f6 | 7,408 | 626 | 111, at a load of about 500 |
| saved | 270411 | 29e95771 | 32,700 | 1,471 | none, at a load of 157 to 305 |
| widened | 270412 | 29e95771 | 30,815 | 1,300 | none, at a load of 101 to 190 |

The last two came after the last fix that is applied. Each was started twice, because the build at first lacked the MPI-IO libraries. MPI jobs then ran without Sheaf:
the saved check gave 2,782 violations, all in those jobs or in reads of their files, and the widened one was stopped.

None of the 221 at e1a029f6 was a wrong byte or a lost checkpoint. Five were a false alarm of the judge, which the project's copy no longer gives. The others were late calls and
refusals: probably starved, but that was not proved. In one run a restarted etcd member stayed out, which is open.

At d613a81f the simulator also ran 98,600 seeds outside the suite's, from 3100000, over 43 scenarios. Five broke a time limit or a count, and none a promise about bytes.
Three were faults of the simulator, one was a crawling server, and one was a second death, which is open.

In one run of CI on 29e95771 at a load of over 200, `test_several_handles_on_one_file` on CephFS ran out of its 300 s, and a job in `paths/dead_worker_leaves_later_saves_unprotected` did not end in time.
Both were probably starved, but that was not proved.

## With compression, one pipeline and shared disks

Both runs were made on 00117672 by someone who had written none of Sheaf, side by side and beside the whole suite, at a load of up to 780.

| check | seed | backends | calls | faults | violations |
| --- | --- | --- | ---: | ---: | --- |
| as it is, 450 s | 270871 | all six | 8,631 | 681 | 55, in 49 calls and events: rows 20, 22, 23, 33, 73, 75 and 76 |
| `--heavy`, compressed, 170 s | 270873 | `segments`, `embedded-in-job`, `etcd` | 1,015 | 140 | 19: rows 20, 22 and 83 |

None was a wrong byte, a lost checkpoint or a split outcome.
`--heavy` as it is was not run, and the check was not repeated after the later fixes. Only two saves were seen to go in strands, two reads through relays, and no call through deputies.

| what | whose fault |
| --- | --- |
| In a full `flat` folder three reads gave `SHEAF_NO_SPACE`, all within 5 s of its filling. The reads of the next 19 s worked | Sheaf's. A read must record its outcome, as in [the open bug](bugs/jobs-spent-the-reserve.md), but this folder had only just filled |
| Two saves that succeeded in 33 and 36 s counted as late deaths | the judge's. Starvation had stretched an earlier `flap` to 31 s, and the judge takes such a job for lost ever after |
| All the others were late calls, or `SHEAF_UNAVAILABLE` from an etcd that did not answer. Most were in two of the three etcd clusters | probably starvation, but that was not proved |

In those clusters a restarted member could not rejoin for 80 s, which is an open bug. Healthy leaders were [asked to hand over](lagging-leader.md) 5 to 15 times in each cluster.
Two starved commands were told that the catalog "was restored or recovered just now", and it had not been. The cause of that was not found.

The check does not reach compression: its bytes are noise, and it keeps `SHEAF_` variables from its ranks. The second run used a copy that sets `SHEAF_COMPRESS=on`,
and gives three words in four three constant bytes. `sheaf ls` had those checkpoints at 0.71 of their size.

| new work | promises | what reaches it |
| --- | --- | --- |
| ranks that move their own bytes; one pipeline | 1 to 3, 8, 10, 11, 18, 19 | `--heavy`. The report cannot tell a compressed save in strands, since it goes by the bytes sent |
| restarts on another grid | 8, 18, 19 | `--heavy`, up to 70 nodes |
| rolling restarts; stuck targets | 83; 84 | `--heavy`. A stuck target spares short files unless `stuck_target_with_short_files` is asked for |
| compression | 93 | only that copy |
| lists stored with their checkpoint | 64 to 66, 88 | any run, with short lists |
| sharing disks; last steps of a call | 4, 7, 20 to 23 | any run on a machine that is not starved |
| HDF5's readers; rights; replaced versions | 52, 54, 60, 79, 89, 90 | nothing |

The check judges rows 1 to 14, 16 to 26, 28 to 31, 33, 34, 36 to 38, 40 to 42, 47 to 50, 53, 55 to 58, 64 to 67 and 71 to 76, and with `--heavy` 83, 84 and 88. It judges no other.

## On 5f7763fe

Someone who wrote none of the fixes ran the check on all six backends, with new seeds. No confirmed data was lost, no byte was wrong, and no outcome was split.
Other tests shared the 32 cores, so the machine was overloaded for most of the time.

| | seed | seconds | calls | GB read | faults | load | violations |
| --- | ---: | ---: | ---: | ---: | ---: | --- | --- |
| plain | 7011 | 360 | 21,809 | 31.5 | 1,173 | 59 to 133 | nine calls got `SHEAF_NO_SPACE` in one full flat folder |
| `--heavy` | 7012 | 130 | 4,464 | 49.3 | 420 | 23 to 76 | none |
| a wider load, with a second judge | 7013 | 150 | 3,749 | 51.9 | 497 | 69 to 230 | two, both that judge's mistake |

Eight of the nine were reads and joins after the reserve was spent, which is an open bug. The ninth was a new one, `folder/rm_fails_beside_a_writer_that_takes_all_room`.
The second judge counted a checkpoint too many where an error or a kill had left the expiry to a next save that never came.
Two earlier runs were stopped for the load: one was clean as far as it got, and one was not judged.
Every cluster was encrypted, since the check looked for a line that `sheaf init` no longer writes. That is mended.

## On 5317677e, with drills

A language model that had written none of Sheaf compared the promises with the check. The check judged 56 rows, and reached those only if its random load happened to.
In CI's minute it missed rows 14, 29, 36, 40 and 42, and took none of the newer ways that bytes move. It still passed.

| new work | rows | how it is reached now |
| --- | --- | --- |
| the read-back beside the transfer | 2, 19 | a shim holds the servers' writes until one has read an open object, and that server is then killed. In the next save a disk stores wrong bits. Both saves are read with other servers down |
| restarts on another grid | 8 | 30 nodes save, and 30 others or one restart. The kernel's counts must show relays |
| strands; held writes | 55 to 58, 140 | the kernel's counts must show that each rank stored its own bytes, and that a collective write stored none. Other ranks read held writes before the close |
| maps, and boxes with halos | 5, 11, 64 to 66 | one array of three axes is saved and loaded in both ways, with ghosts, padding and holes |
| pins, `SHEAF_KEEP_EVERY` and `rm --checkpoint` | 241, 242, 245 | the judge's model of a file has pins |
| `resume` | 243 to 245 | the newest checkpoint is rotted beyond parity, and the next job resumes and saves in part |
| `sheaf copy` | 291 | into the store and out of it. With `--wide` it is also killed and paused |

Requiring these of the random load was rejected, since CI would then fail by chance. So each is a *drill*, which is played again until the judge finds its goals.
All drills on an etcd cluster took 250 s and more at a load of 170, so the clusters share them out. The new clients join the random load only with `--wide`, which CI does not use.

**The review found five faults in the check itself.**

- **A seed did not fix the scenarios.** Threads that aim at jobs drew from the source that dealt the deck, as often as timing had it. Two runs of seed 1 gave all four clusters different decks.
  So CI could draw a full folder, and meet its open bug. With seed 1, that scenario now cannot begin in `segments` before 88 s, and is not among the first nine in `flat`.
- A copy of a paused role began after 0.1 s, and a power cut or a restart of etcd after 0.2 s. They now also wait until the signal has taken effect. No failure was traced to those.
- A heal's time was rounded and the next status's was not. A fault could then seem to last some seconds longer, and excuse a refusal. The new self-test found that.
- The counts of traffic forgot links that had closed, and so missed strands to servers.
- Three judgements were too strict. They are in the table below.

Other work shared the 32 cores. The first row is the check as it was, and the check changed a little between the others.

| | seed | calls | faults | highest load | seconds | violations |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| CI's command, before | 1 | 5,202 | 258 | 130 | 168 | none |
| CI's command | 1 | 6,717 | 313 | 191 | 272 | none |
| | 1 | 5,792 | 230 | 233 | 320 | none |
| | 1 | 6,726 | 269 | 161 | 231 | none |
| | 1 | 6,001 | 257 | 253 | 307 | none |
| | 1 | 5,369 | 228 | 301 | 302 | none |
| | 1 | 4,649 | 203 | 408 | 385 | none |
| | 1 | 6,520 | 274 | 212 | 239 | none |
| | 1 | 6,334 | 241 | 203 | 250 | none |
| | 1 | 7,399 | 285 | 206 | 220 | none |
| `--wide`, 120 s | 9101 | 11,234 | 467 | 170 | 441 | one of row 23, the judge's |
| `--wide`, 300 s, both folders and `embedded-in-job` | 9103 | 16,460 | 634 | 233 | 483 | two of row 291, the judge's |
| `--wide`, 330 s, `flat` and the other three clusters | 9104 | 15,292 | 626 | 301 | 620 | six calls in a full folder, Sheaf's; one of row 2, the judge's |
| `--wide`, 300 s | 9107 | 18,161 | 888 | 408 | 551 | five late calls, all with etcd: rows 20, 22 and 23 |
| the same for 200 s, on the two clusters with etcd, to learn their cause | 9107 | 2,443 | 219 | 205 | 298 | one of row 20, the judge's |
| `--heavy`, 60 s, `segments` and `embedded-in-job` | 9106 | 1,096 | 76 | 301 | 246 | none |

No confirmed checkpoint was lost, no byte was wrong, and no outcome was split. Each run on all six backends with drills exercised all of the check's 64 rows.

| violation | cause |
| --- | --- |
| Five reads and a join got `SHEAF_NO_SPACE` within 15 s of a flat folder's filling. One read also counted under row 1 | the open bug `folder/reads_fail_once_the_reserve_is_spent` |
| A close took 24 s, while only other jobs had faults | five disks had failed under its open file, and 24 s is the documented time of that refusal. Such a close is now held to row 22 only |
| A killed copy was pinned as `keep_every` | it commits with that pin, and then makes it one by hand. Row 291 asks only for a pin |
| A copy beside `sheaf rm` was taken for refused | the check did not know that message of `SHEAF_EXPIRED` |
| Three calls took 22 to 47 s of 20, and one outcome after a death 33 s of 30 | probably the load, of 266 to 283. Jobs logged that etcd did not answer within 5 s, and etcd logged slow requests and much about its leader. Other small calls took a median of 3 to 17 s then, and under 0.5 s over the run. The other four backends broke nothing. None recurred at a load of 205 |
| A load of the newest took 64 s of 60, at a load of 319 | not proved. Other small calls took a median of 3.5 s then. The file kept one checkpoint and had two hurried writers, so the load may also have begun again after each expiry. It did not recur |
| A read of 35 s counted as a late death | the judge's, and **not mended**. Its job had outlived a long cut, as its later saves show. The judge accepts only an earlier success as proof of that |

**In CI's command the load broke no time limit**, even at 408. The slowest outcome after a death took 24 s of 30, the slowest refusal 27 s of 60, and the slowest call 35 s of 60.
Those hardly changed with the load, since Sheaf's own timeouts make them. A call beside other jobs' faults took 4 to 11 s of 20, and 15 s at a load of 408, so that limit is the first that load would break.
The random load remains a search, and can still meet a rare bug.

The self-test caught all 64 tampered rows, and all 37 falsified drills. It also showed that row 21 counted as reached without its drill, so that drill must now see a refusal.

The check still does not reach compression, several arrays or fill values, `sheaf diff`, commands under a launcher, provisional closes or HDF5. It cannot see whether a restart went in sheets.

## On f991c981, the code of 0.3.0

A language model that had written none of Sheaf or of the check ran `--wide --seed 9201 --duration 360` once, on all six backends. The release build called itself `0.3.0+f991c981.31fda0a3`, and the check was that of 92574054.

| calls | faults | rows exercised | goals missed | load, on 32 cores | seconds | violations |
| ---: | ---: | ---: | ---: | --- | ---: | --- |
| 46,727 | 1,554 | all 64 | none | 23 to 156, with a median of 83 | 516 | five calls, under row 33, and one of them also under row 24 |

**The check did not pass.** No confirmed checkpoint was lost, no byte was wrong, no outcome was split, and no call was late.
All five calls got `SHEAF_NO_SPACE` in the 16 s for which one flat folder was full. The other five backends broke nothing.

| violation | cause |
| --- | --- |
| Four reads, by two jobs of four and two ranks, had no room to record their outcome. One of them also met a reset connection, which is why it counts under row 24. In that time 61 other reads worked, and so did both jobs once there was room | the open bug `folder/reads_fail_once_the_reserve_is_spent` |
| `sheaf rm --after` could not make its directory in `.work`, and gave up after 12 s. The file stayed as it was | the open bug `folder/rm_fails_beside_a_writer_that_takes_all_room`, which also took 12 s under seed 7011 |

The second is wider than [the list](../docs/bugs.md#in-a-folder) had it. The check takes the room once and then writes no more, so the writers that took the room were probably Sheaf's own waiting saves, and no other program.
A `sheaf unpin` failed in the same way at the same time. The judge allows that, since row 33 names only reads and `sheaf rm`. Both now have a line in the list, and no test.

## What the testers found in the fixes

Testers who attacked each batch of fixes on the real system found more bugs than the check did, and many that the fixes had made.
Five fixes on ordinary paths were undone, because each had traded an error, or parted links, for lost bytes.

## Tests that changed in the last fixes

Each was judged by someone who had not changed it. See also [changed-tests](changed-tests.md).

| test | verdict |
| --- | --- |
| `flat_file_put_there_during_the_rename_is_destroyed`, `lost_description_blocks_every_rewrite` | stricter, and both still fail on f2a3dec |
| `flat_file_stays_old_after_killed_rm`, `planted_turn_replaces_owners_file`, and the shims that now see `renameat2` | as strict, and both scripts still fail on f2a3dec |
| A confirmation reads exactly two parts; forked etcd disks start with one history; the tests of notices went with the notices | as strict |
| The check's self-test of a stale read, and `SHEAF_NO_SPACE` for a bad save in a full folder | as strict |
| The reserve's unit tests count 32 of 80 files; `no_memory.c` waits for its leader, and does not sleep | as strict |
| The simulator excuses an unpublished flat checkpoint that has rotted, and gives a second spell of errors its time, up to 60 s | looser than before, and as strict as the promises |
| The search for `NoRollCall` has 4,000 seeds, since one in 300 shows it | as strict, once the promises were checked on those 4,000 too |
| The check excused any refusal while a folder gave errors | was looser. It now excuses only `SHEAF_UNAVAILABLE`, `SHEAF_NO_SPACE` and waiting. On a full disk, any error of a save to an ordinary path still passes |

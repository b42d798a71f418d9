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

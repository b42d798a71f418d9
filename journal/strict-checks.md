# What the checks excused

A review's bugs had passed the project's own checks, and the review listed what those excuse and the promises do not. No seed and no number of seeds was changed.

## Removed

| excuse | now | shown to fail by |
| --- | --- | --- |
| Any rot counted as the one loss | Rot from before a save or a close began counts for nothing, and another server is lost besides. That found [a bug](bugs/close-committed-its-own-rotted-writes.md) | `InheritsUnread`, in the new scenario `inherited-rot`. 3,000 seeds of `jobs` do not catch it |
| `closes` never checked durability on servers | After each close a copy of the disks loses power and as many servers as parity covers, and is read | `NoDataSync` |
| `closes` let a failed close become visible | A write may be in the file only if a close that could commit it has not failed | a change by hand |
| `closes` had no `rm` and no going back | The new scenario `removed-closes` has both, in each kind of store. What was removed stays away, and a later close commits all its writes or fails | a change by hand |
| `closes` timed nothing | Opens and closes have the limits of other calls | [a bug](bugs/close-beside-a-dead-member-failed-late.md) |
| `closes` excused every error under faults | A status needs its cause, but for `SHEAF_PEER_LOST` | two seeds, whose causes are now allowed by name |
| `too-few` did not compare a direct read | It must give the newest checkpoint, byte for byte | a change by hand |
| Every fault in a shortage started the 60 s again | None does so for a call that is overdue, nor for a refusal once the call has had 30 s in which to succeed | a unit test |
| No outage of `sheaf chaos` lasted 60 s | In a debug build, a drill keeps all servers but one away until a save has been refused | a change by hand |
| `path_model.c` checked no gap and no short count on a path | Gaps must be zero, but for those of a write past the end of the file, where MPI alone leaves stray bytes. A count lies between what the file has and what was asked for | one stray byte in a gap |
| Three flat cases were dropped | A copy of an image whose directory has gone must be refused and spared, by a save and by going back, also after `touch` | |

A failing folder [no longer excuses a wait](bugs/call-never-returns-over-quota.md) either. The tests for a dead job's draft were back already: `stored/dead_draft_outlives_rm`, and
`paths/dead_draft_fails_each_restart`. So were two of the three runs of the rules that could have stayed for paths.

## Remaining

| excuse | why |
| --- | --- |
| Rot after the first syncs of a save or a close counts as the one loss | Each part is read once after those. No reading rules out rot a moment later |
| So does rot in both copies of a server's stamp | That server cannot start again, and is lost |
| A fault within 30 s of the last starts the 60 s again | Some calls can do with fewer servers than parity covers, and the log does not know which. For the same reason one moment with too few excuses `SHEAF_UNAVAILABLE` |
| `closes` has no `MPI_Finalize` | That rule is in the MPI-IO layer, which the simulator does not run. `test_endings.py` checks it |
| Under faults, `closes` allows any `SHEAF_PEER_LOST`, and times no write or sync | One open's failure ends the draft for all. The limits of a write are not written down |
| In `removed-closes`, `sheaf rm` may fail with any error, and all later closes may then conflict | Another job may yet finish what a failed command has begun |
| Joins are not timed, and their errors may differ | Ranks that have not met cannot agree |
| A job that may have lost a rank may wait for a catalog that cannot be verified | That is [a known wait](../docs/bugs.md) |
| A slow server adds its slow time, or counts as out; outages under 1 s apart are one | No promise says how slow a live server may be |
| On CephFS, gaps and short counts on a path are not checked | The stricter rule was not tried there |
| The folder's smaller excuses, the order of `crawling`'s disks, and etcd's absence from the simulator | Not looked at again, for lack of time. [The list](changed-tests.md) has them |

# Review 7: the folder, once a checkpoint was a directory

By someone who wrote none of it, with a debug build on tmpfs. A client of its own used only `sheaf.h`, and
every word that it saved named its save and its offset. Findings 1 to 6 led to [these changes](folder-directories.md#what-counts-as-whole-and-what-a-file-remembers).
That build, and those of the repeats, were steps on the way to 2622b70, and are not in the history.

The commit protocol held everywhere. What failed is in what Sheaf takes for a *whole* checkpoint, and in where a file's
format and `keep` are remembered.

## Found

All were seen, in both formats unless one is named.

| | what was done | what happened | cause |
| --- | --- | --- | --- |
| 1 | `segments`: save 1 and 2 of 32 MiB, cut 2's segment to length zero, save 1 MiB as 3 | Success. 3 cannot be read, and 1, the only good checkpoint, is deleted. Promises 1 and 10 | `check_objects` and `gather` look at names, not at lengths |
| 2 | The same damage, and then a full save | The damaged 2 counts towards `keep`, and 1 is deleted | `condition`, likewise |
| 3 | Cut the data of 2 and 3, and restart | The error says that 2 is whole and offers `sheaf rm f --after 2`. With only 2 cut, that command deletes the good 3 and empties a flat `DIR/f` | `advice` and `go_back_to`, likewise |
| 4 | Save 3 with `SHEAF_KEEP=50` over 1 and 2, remove 3's description, save three more | 1, 2 and 4 are deleted. Promise 10 | `keep` is taken from the newest description that can be read |
| 5 | Keep 50, have six, and copy in checkpoint 100 of a run that keeps 2 | The next save deletes all six. `rm --after` also lowers `keep` | the same |
| 6 | `flat`: a save is refused, the user runs the `sheaf import` that it names in a shell without `SHEAF_FORMAT`, and the job saves again as `flat` | Every save succeeds, `DIR/f` never changes, and nothing is logged. Likewise after the only description is lost, or a `segments` checkpoint is copied in | the format is taken from the newest description, or else the default |
| 7 | `chmod -R a-w f.sheaf/1`, or `cp -r` of it from a read-only archive | Nothing expires again: 8 are kept for `keep` 2, without a warning. `sheaf rm` removes a flat `DIR/f`, fails, and frees nothing | `expire` goes oldest first and stops at an error |
| 8 | Root restarts, or runs `sheaf rm --after`, in a folder without `.sheaf`, as after `cp -r run/* new/` | The owner's saves are `SHEAF_DENIED`, and the owner cannot delete `.sheaf` | a job that only reads makes `.sheaf` as its own |
| 9 | `flat`: `DIR` may be written but not listed (mode 300) | The save commits and then waits without end for a sync of `DIR` | `check_target` does not try that sync |
| 10 | `flat`: kill a job between commit and publication, `cp -r run/* new/`, restart there | `DIR/f` stays the checkpoint before, though the guide says that a restart brings it up to date | `is_behind` compares inodes |
| 11 | `chmod 000 f.sheaf/1` | `ls`, `verify` and `export` of the good 2 fail, and nothing expires. Promise 10 | `record` passes `SHEAF_DENIED` on |
| 12 | Put a directory in the place of a checkpoint's file | `SHEAF_INVALID`, not `SHEAF_CORRUPT` | `file_error` |
| 13 | `find -type d -empty -delete` in a loop while a job joins a new folder | Once in two, the join failed with "the folder has gone" | the mount check takes a missing `.sheaf` for that |

## What became of 7 to 13

| | |
| --- | --- |
| 7 | Expiry passes over a checkpoint that it is denied, and warns. `sheaf rm` first checks each directory that it has to move. Making the directory writable was rejected: `chmod a-w` is how people protect one |
| 8 | Directories that a guest makes in `.sheaf` take the folder's owner, group and mode (`guest.rs`). `setfsuid` would do that atomically, but would turn off the application's core dumps; it was only reasoned about. A guest that is killed between the two calls leaves an empty directory, which the owner can delete. Still locked out is an owner whose colleague writes only by an access control list without defaults |
| 9 | The check before the commit asks for the right to read the directory. If a right is taken away after that check, the call waits and logs why until it is given back, since neither outcome would be true |
| 10 | Not fixed, and the guide now says so. Only a comparison of all its bytes could tell the copy from a file that must not be lost, and every restart in a copy would pay for that |
| 11 | Listings report a closed checkpoint beside the damaged ones, and expiry neither counts nor removes it. A commit is still never judged without reading it, so a closed newest checkpoint refuses saves |
| 12 | `SHEAF_CORRUPT`, as for a link or a pipe |
| 13 | The folder has gone only if `.sheaf` is absent and the folder is also no longer the same directory |

`a_run_between_calls_has_weeks_before_it_is_forgotten` is back, as a test of the sweep.

## Held

| trial | figures |
| --- | --- |
| Two rival jobs of three ranks on one file, eight campaigns, four of them with `rm` and `rm --after` | 16,631 saves, 49,797 reads by ranks, 226 kills, 452 pauses, 189 removals. No wrong byte, split outcome, second winner or older checkpoint |
| Each file call of a save and of `rm --after` failed before or after it acted, once or twice, or killed | 2,302 injections. No hang, and each outcome was what a restart found |
| A save or a removal paused at each call that changes the folder, while one of five rivals acts | 1,066 runs, whose classes of outcome were read by hand. Each fits some order of the two |
| Rank 0 of three killed at each such call | 118 runs. The survivors agreed with each other and with the folder |
| Each file and directory removed, emptied, flipped, or replaced by a link, a pipe or the other kind | about 200 cases. No wrong byte, no write by a look, and nothing changed behind a link |
| `cp -r` under a running job | 200 copies: 195 restarted, 3 said that they were damaged, and 2 had no checkpoint |
| A node loses its unsynced writes, and one sync says so | 49 losses, and every save was right |
| A quota that only a sync reports | `SHEAF_NO_SPACE` in 13 to 15 s, 4 of 4 |

`tar` of one checkpoint, `SHEAF_FROM` between all formats, `ls` by root, `mount`, a sticky or read-only `DIR`, `ESTALE` twice,
and the old layout behaved as the guide says.

Two mistakes were the reviewer's. The first model of an eviction also dropped other nodes' writes and told them nothing, which
no file system may do; its one failure is not counted. The first checker ran out of memory on four campaigns with removals, so
those were not checked, and are not counted.

Not tried: power cuts, a network file system, `rsync`, MPI-IO, and speed.

## The tests

These were read, not run. None is weaker than the contract allows. One was removed and seems to have no successor:
`a_run_between_calls_has_weeks_before_it_is_forgotten`, whose rule is now in `sweep_runs`.

- The two tests of a hung folder block an `open` through `refusing.c` instead of a pipe, and assert the same. That library also
  forbids `openat2`, so every test that loads it takes the fallback, and not the route of a current kernel.
- `stored_bytes` now counts the whole store but the reserve, each inode once. Its upper limits are stricter for that.
- The `Scope::Folder` reclaim tests went with their mechanism, and the cluster's assertions are unchanged. A flat image of holes
  is tested in `directories.rs`. A reader no longer holds its checkpoint, which promise 3 allows, and the campaign's new excuse
  for that is narrow and has a test.
- `a_healthy_confirmation_reads_only_one_part` counts one more read, which is the block that `look_at` reads. It is still exact.

## Repeated after the fixes

Twice, by people who wrote none of it, with debug builds on tmpfs and the same programs. The first repeat stopped when it lost data: 4 still
stood, and 14 was new. The second ran everything. **The commit protocol held again. But 4 and 14 are only partly fixed, and 15 and 16 are new.**

| trial in the second repeat | figures |
| --- | --- |
| Two rival jobs of three ranks, six campaigns of 150 s, four of them with removals | 10,112 saves, 30,345 reads by ranks, 116 kills, 290 pauses, 187 removals. No wrong byte, split outcome, second winner or older checkpoint |
| Each file call failed, or killed | 2,482 injections. No hang, and each outcome was what a restart found |
| A save or a removal paused while a rival acts | 1,067 runs, in the same classes of outcome as before |
| Rank 0 of three killed at each call | 118 runs. The survivors agreed with each other and with the folder |
| Each file and directory damaged | 206 cases. No wrong byte, and no write by a look. **One hang (finding 15), and 14 cases of finding 16** |
| `cp -r` under a running job | 200 copies: 198 restarted, and 2 had no checkpoint |
| Lost unsynced writes, and a quota that only a sync reports | 44 losses, and every save was right. `SHEAF_NO_SPACE` in 14 s, 4 of 4 |

Drafts, MPI-IO, power cuts and a network file system were not tried in either repeat.

| | verdict of the second repeat | what was seen |
| --- | --- | --- |
| 1, 2 | fixed | Each file of a 32 MiB checkpoint was also cut by one byte and by half: 28 cases. A partial save gets `SHEAF_CORRUPT`, a full one succeeds, and 1 stays |
| 3 | fixed | The advice names the newest checkpoint that is whole |
| 4 | **fixed for the newest description only** | Nothing expires, and each save warns, also if every description is lost. But if checkpoint 100 has been copied in above 3, and 3 loses its description, the next save deletes 1 and 2 in silence. Undamaged, they stay. Promise 10. `keep_lost_with` looks only at the base |
| 5 | fixed | Also when an older checkpoint is copied in. `rm --after` still undoes a raise by a removed save, which counts as never committed |
| 6 | fixed | A file whose `f.sheaf` is wholly gone still forgets that it was flat, which the check of damage flags |
| 7, 8, 9, 11 | fixed | 7 keeps the checkpoint and warns, the owner saves after root, 9 is `SHEAF_DENIED` before the commit, and a closed checkpoint costs only itself |
| 10 | stands, as the guide says | Three of the kills showed it |
| 12 | fixed | A file in the place of `f.sheaf` still gives `SHEAF_INVALID` |
| 13 | not seen | One run of 60 saves in each format, in each repeat |
| 14 | **fixed for saves, not for `sheaf rm`** | See below |

**14: Sheaf destroys a file that is not its own.** The user has an ordinary `DIR/f` beside checkpoint 5 in `segments`, and copies in checkpoint 1 of a flat
run. In the first repeat the next save replaced `DIR/f`. It now gets `SHEAF_CONFLICT`, whether the copy is the oldest, the newest or the only checkpoint. But
`sheaf rm f` still deletes that file, and `sheaf rm f --after 1` replaces it, both without a word. Without the copy, `sheaf rm f` leaves it. `remove_all` and
`go_back_to` do not ask `shows_some_image`. A save also replaces a copy of an image that was edited between the 16 places that it compares.

**15, new: a save never returns.** In `segments`, put a file in the place of `.sheaf/files/*/turn`. The save logs "waiting to learn the outcome" until it is
killed: after 90 s once, and after 65 s in 10 of 10 more. It had given `SHEAF_INVALID`, as `flat` still does. `explain_abort_in` passes "not a
directory" on, and that is retried. Nothing is lost, and deleting `.sheaf` cures it. The check of damage printed the hang, but does not count one as a violation.

**16, new: the fix of 14 refuses a flat file's own saves.** Remove the newest directory by hand, or lose its image, and `DIR/f` matches no image. Every save
by a job that relies on the remembered format then gets `SHEAF_CONFLICT`, even a full one. So it does if `DIR/f` is damaged, or the newest directory is closed.
These saves succeeded in the first repeat. Nothing is lost, and the message names `SHEAF_FORMAT=flat`, which works. But the contract says that a file remembers its format,
that damage costs only its checkpoints, and that a directory that is gone counts as removed. The guide still says that the next save mends `DIR/f` after such a removal.

### The simulator's checks

These were read, and not run: the first table in the second repeat's build, and the second table in another.

| changed check | verdict |
| --- | --- |
| A catalog counts as verified only by its own incarnation's mark (for seed 21455 of `jobs`) | As strict as promise 7. An earlier start's mark verifies nothing, and Sheaf has the same rule. The excuse still needs at most 3 x `parity` domains, as 4 at parity 2 are, and too few servers heard. As before, it ends at Sheaf's own mark, and not when every server has been seen |
| `verify` must report a missing file only if that is missing still | As strict. A late write can bring the file back, and a checkpoint that is incomplete throughout must still be reported |
| `SHEAF_CORRUPT` for a truncating open over a damaged description | **Looser than promise 10.** The open needs nothing of that checkpoint, and a full save succeeds there |
| `SHEAF_CORRUPT` for a close that meets a damaged newest description | **Looser.** Under a rival's checkpoint the status should be `SHEAF_CONFLICT`. Neither excuse lets a wrong byte or a false success pass. Both are narrower than before, and the journal admits both |

| earlier complaint | verdict |
| --- | --- |
| A conflict after 2 s in the turn | Partly met. Another save or a `sheaf rm` must have waited, but need not commit, and the contract does not name the case |
| A conflict because a rival recorded the failure, or `sheaf rm` ended a first save | Met: both excuses are gone |
| Purges spared a description | Met |
| A purge excused every `SHEAF_UNAVAILABLE` | Met. Only the longer time limit still reaches the job's other calls |
| `NoTurn` was caught only in `flat` | Met, by `rivals` |
| Stray files | Met for files, though any recent fault of the writer's node is excuse enough, and one may now be in a subdirectory. Not met for `turn/` |
| `keep` was counted once | Met, unless another process acted in the save's turn |
| Disks in order in `crawling` | Not touched by these changes |

No seed count, time limit or load shrank in these changes.

### After that

4, 15, 16 and the two removals of 14 were then changed, each with a test of its own. Two things stay. A copy of an image that was edited only between the
places that are compared is replaced. So is a `DIR/f` of the user's own, if all of the file's checkpoints are flat, as the contract allows.

### A last repeat

A third repeat, by a reviewer who wrote none of it, ran a later build with the same programs and limits. Six campaigns of 150 s, four of them with removals, had 10,452 saves,
31,369 reads by ranks, 136 kills, 288 pauses and 181 removals: no wrong byte, split outcome, second winner or older checkpoint. The 206 cases of damage had no hang, no wrong
byte, no write by a look and no `SHEAF_CONFLICT`; the one flag is the known one under finding 6. The other trials were not repeated. **4 is fixed:** under a copied checkpoint too,
nothing expires and the save warns. **15 is fixed:** 20 of 20 runs end with `SHEAF_INVALID`. **16 is fixed**, except that a flat file into which a checkpoint in `segments` was copied
still gets `SHEAF_CONFLICT` once its newest directory or image is gone. **14 is only partly fixed, and one case is worse.** While a description in `segments` can be read, `sheaf rm` leaves the
user's own `DIR/f`, and a save and `rm --after` are refused. But if the copied flat checkpoint is the file's only one, the next save replaces that file in silence, where the second repeat's build gave
`SHEAF_CONFLICT`. The guide says so, and promise 11 covers only a file with no checkpoint. And if the only checkpoint in `segments` loses its description, a save, `sheaf rm` and
`rm --after` each destroy that file, which all three spare without the damage. **That breaks promise 10:** `has_segments` passes over a description that it cannot read. They also destroy it if that
directory is removed. A save still replaces a copy of an image that was edited between the 16 places compared. Nothing in `testing/sim` changed between the second repeat and the third.

A directory with neither a description nor an image now counts as `segments`. That change has a test, and was not reviewed again.
Its first version listed every directory at each removal. That shifted the simulator's seeds, and `NoTurn` then showed only as a leftover file, which failed
the test of injected bugs. The listing is now made only if a description is damaged. So that test catches `NoTurn` in `flat` by a thin margin.

What was left of 14 was then fixed by [asking for evidence](flat-name.md). `--scenario late-restart` now catches `NoTurn` in every seed.

# A file's work lies beside its checkpoints

## The problem

A file has one directory of checkpoints, but it had a turn in each store that leads to it: `DIR/run/f` is `run/f` in `DIR`, and `f` in `DIR/run`.
So each commit looked for turns in the stores above and below. That was patched four times ([1](bugs/nested-stores-share-no-turn.md), [2](bugs/bind-mount-hid-the-outer-store.md),
[3](bugs/turns-in-nested-stores-were-misjudged.md), [4](bugs/nested-stores-guessed-at-rights.md)), and eleven scripts still failed. In eight, two saves committed over one base,
because a container or a closed `.sheaf` hid the other turn. In three, a stranger's turn or a dead one stopped all saves.

A save was also built outside the directories that guard its file, so Sheaf imitated their rights. Where it could not, it locked colleagues out.

## The rule

Prepared directories, the turn and the trash lie in `FILE.sheaf/.work/`. Whoever can reach the checkpoints reaches the turn, and nobody else reaches the work.
The protocol is unchanged. The search for other stores has gone, and so has the closing and reopening of saves and trash. Drafts are still closed by imitation.

An earlier try left only a *sign* of the turn in `FILE.sheaf`. That could not fence a holder whose prepared directory was out of reach, and it blocked saves after `mv`.

## What follows from it

| question | options | choice |
| --- | --- | --- |
| How does a rank learn of a commit whose turn another store's job has ended? | Without help it was told `PEER_LOST` | That job renames the record of success to `.work/won-TICKET@…`, which takes no room |
| Who removes that record? | Anybody after 60 days; or its own store, once that has recorded the result or forgotten the run | Its own store, which needs no clock |
| Which store has a change come through? A sweep takes a run without a directory for dead | The run's directory, but then nothing is freed after `.sheaf` is deleted. The marker in the turn, which moves and may be purged. The ticket | The ticket. Two stores of one file differ in depth, so the top of the nonce holds that |
| How does a sweep find the work? | A walk of the folder, which made a refusal for lack of room late. A hint for each change, which costs a synced file for each save. A hint for each file | One for each file. A job also sweeps the file of its first call, and a full folder is walked as before, so a lost hint costs only time |
| Does `.work` stay between saves? | Staying saves two calls. But scripts list `FILE.sheaf`, and a guest's directory would stay for good | It goes when it is idle |
| Who removes an empty `FILE.sheaf`? | Anybody; or only `sheaf rm` and the failed save that has made it | The second. A user may have made it, with rights or a layout |
| What of `.sheaf/files`, from earlier versions? | Finish their commits; or only free them | Only free them. It could always be deleted, and a restart brings a flat file up to date |

## What went wrong

- With a hint for each of 100 files and 85 ms for each call, visiting them in turn put a refusal past 60 s. They are now visited 32 at a time.
- At first a guest handed over only `.work` itself. In a directory without `g+s` the owner then could not end a colleague's turn, which the imitation had allowed by accident.
  Now all that a guest makes in `.work` takes the group and mode of `FILE.sheaf`.
- In a sticky folder, a stranger who has made `FILE.sheaf` could now swap a staged image. Such a save is refused, as with a stranger's `.sheaf`.

## What it costs

Calls for each save of 1 MiB by two ranks, over 20 saves, as `trap.c` logs them. No time was measured.

| | `mkdir` | `rmdir` | `fsync` | `stat` and lookups |
| --- | ---: | ---: | ---: | ---: |
| `segments`, before | 3 | 2 | 21 | 120 |
| `segments`, after | 4 | 4 | 22 | 136 |
| `flat`, before | 3 | 2 | 27 | 233 |
| `flat`, after, with [the check of images](undoubted-checkpoints.md) and [of rights](flat-rights.md) | 4 | 4 | 27 | 265 |

A backup of `FILE.sheaf` now meets the unfinished save, as one of the whole folder always did. A first save that fails leaves the directories above its file.
Old and new versions share no turn, so they must not save one file at once.

## What a second reader found

Whatever a user does to `FILE.sheaf` now reaches the work. Three things that had worked no longer did, and each has a script.

| the user | what happened | the fix |
| --- | --- | --- |
| copies `f.sheaf` to `g.sheaf` during a save, and then saves or removes `g` | Ending the copied work recorded a conflict for its ticket. The save of `f` got `CONFLICT`, and was committed | The nonce has 21 bits of a digest of the name. Work under another name is freed, and no outcome is recorded |
| backs `f.sheaf` up with `cp -al` during a flat save | Writers took the image for a planted link, and the save failed after 25 s | A new image is marked with its name. Where no marks are kept the save still fails |
| moves an old run away, and leaves a symbolic link | Its hint made each search for dead saves fail, so a full folder stayed full | The search skips such a file |

Four jobs then saved one file through two stores for 70 s, while ranks were killed and `.work` was copied. Of 900 calls in both formats, 364 succeeded. Just those were committed, and all were whole.

System calls on names and attributes, and syncs, by `strace -c`, for two ranks and 1 MiB on ext4:

| | before | after |
| --- | ---: | ---: |
| join, restart and leave | 547 | 549 |
| the same beside 300 other files, of which a sweep visits 16 | 1,152 | 1,053 |
| a save in `segments` | 391 | 404 |
| a file's first save in `segments` | 309 | 346 |
| a save in `flat` | 630 | 698 |
| a file's first save in `flat` | 471 | 526 |

No save made more calls beside 300 files. The rises are `.work`, the hint, and in `flat` the looks at rights and marks.

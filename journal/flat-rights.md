# A flat file takes its rights as it is replaced

## The problem

An image took its rights when it was made, and [again when it was sealed](bugs/flat-save-undid-a-change-of-rights.md), and only from a file that not everybody could read.
So a save undid a `chmod` during its commit, any of the list of arrays during the save, and every change such as 644 to 664 or 444.

## The rule

Whoever gives the name to an image or a list passes on the old file's rights just before. It holds both files open, and passes them on again afterwards if only the old one has changed.

| option | why not |
| --- | --- |
| only before the rename | A pause just there loses a `chmod` |
| find the old file afterwards in its checkpoint | A list is in none, and nor is an imported file |
| hold it by its own name everywhere | NFS and FUSE move an open file aside before they replace it, so the name would be free for a moment. There it is held by a link in the turn. NFS was not tried |

Whoever may write the turn could put another's private file there, to have it opened. So rights go only to a link to the checkpoint's image, or to a file that reads as a list.

An image can now be read-only, and Linux then lets not even its owner change its mark. Marking lends it the right to write for that one call.

In a rootless container, an access control list that names an unmapped group cannot be set, and the file was closed to its team. If the new file has inherited a list that looks the same, it now keeps that.
That was once undone, because files in `.sheaf` inherit the folder's list and not their directory's. In [`.work`](work-beside-checkpoints.md) they inherit the right one.

## A colleague's image

A colleague who finishes a dead job's commit cannot change that job's image. It kept the rights of its sealing, so a `chmod` from 664 to 660 was undone.
Going back to a colleague's image had the same gap, unless everybody could read that.

| option | result |
| --- | --- |
| refuse | The dead job may be the colleague's, and then the owner is locked out by his own `chmod` |
| leave the old file | A paused rank could see success before the file is replaced |
| take the name away | The next save has no rights to go by |
| always publish a copy of another user's image | It copies terabytes although nothing has changed |
| **a copy if the image lets in other people than the old file** | Chosen |

The copy is read through the checksums, made in the turn, and marked as the checkpoint's image. Lists of arrays go the same way.
If no copy can be made, a narrower image is used and a wider one never. The turn is then left to the image's owner, as it is if the colleague may no longer read the file.
A damaged image ends the turn and leaves the old file, or it would stop every save.

At first the rights were compared only after a refusal. But a refused `chmod` that would only widen counts as done, so a change from 664 to 666 was still lost.
The simulator has one user, and so never makes the copy. A script kills the colleague at three of its steps.

A colleague's image may need no copy at the last look, and the `chmod` come just after that. This was lost with a warning, or in silence if it widened the rights.
Now the copy follows: it takes its rights from the old file, which is still held open, and replaces the image in the same turn.

## Read-only, and closed once it has lost the name

An edit in place destroyed the checkpoint, and after `chmod 600` others still read the older images. So an image is read-only from before its commit, and its owner's alone once another has the name.
A separate copy as `DIR/FILE` would stop root's edits too, but a save of 512 MiB took 3.0 s against 0.6 s.

| problem | what was done | why not otherwise |
| --- | --- | --- |
| Every save withdrew its claim by changing the image's mark, and lending the right to write for that could undo a user's `chmod` | A copy of the mark on its directory withdraws the claim | The directory's first mark is rewritten by expiry. A file was tried, and was one that `verify` did not check |
| A colleague cannot read a closed image's mark, and would not count it towards `keep` | He reads that copy | |
| In a container, the group's right to write showed that a hidden group was the team's, and the first colleague's save now locked the owner out | The directory's mode stands in for it | |
| A second publisher closes the old image, and the first takes that for a user's `chmod` and passes it on | A closed image has the sticky bit. That also ends the search for open ones | Mode 400 alone is one that users choose too |
| Linux lets only the owner link a read-only file, so a colleague's draft could not inherit it | He copies it, as from `SHEAF_FROM` | A right to write would let him edit it |
| Only its owner can close an image | Whoever replaces it makes a closed copy, after the outcome. A list lets its saver read that | Leaving it open breaks the rule for every group that takes turns |
| | The image is closed, and not its directory | That would hide the description, and colleagues' saves could not let it expire |

A draft is closed to all other users. It used to stay open to the folder's writers, so that they could free it.

## A second of its own

`rsync -aH` took two versions of one length and second for the same, and linked the newer checkpoint to the older bytes.
Waiting for the next second would allow one flat save a second, and flat is now the default for `SHEAF_FILES`, where a model may close a file for each field. So the image is dated in the next free second instead.
Going back notes the latest date, and tells older images by their time of birth. Where the file system has none, or refuses the date, the save waits. A file that is removed and made anew starts from the clock again.

## Room after a dead job

At 8 MB/s, the first flat save after a killed job took 104 s against 32 s, and one after a power cut could get `SHEAF_NO_SPACE` with enough room free.
A write that found no room cost a copy of the image, and the late errors of its writers failed those that replaced them.
A job's first flat save now frees what dead jobs have left before it writes, if the last save's bytes would not fit. A new writer waits for the calls of one that has failed.
The 30 s in which a dead job is told from a slow one remain, also in `segments`.

## What no design can give

A `chmod` between the saver's last look and its rename is lost if the job dies before its next call.

1. The file must be replaced at one stroke, and the old checkpoint must not change. So the name moves to another inode in one call.
2. Rights belong to the inode. No call moves a name on condition of the old inode's rights, and none passes them on as it moves one.
3. No lock or lease holds up an owner's `chmod`. So one can come after any look and before that call. The saver cannot tell that run from one without it, and gives the new inode the same rights in both.
4. The job may die just after the call. No process of Sheaf's is then left, and the rights are wrong in one of the two runs.

| tried against this | why it fails |
| --- | --- |
| rename a file that only its owner may read, and open it afterwards | Every death there then locks the team out, and every save fails some readers. A widening `chmod` is still lost |
| close the directory meanwhile, so that the `chmod` fails | It is the user's, and may be another's. A death leaves it closed. A `chmod` that has resolved its path, or an `fchmod`, gets through |
| make the old file immutable | That needs root, and forbids the rename too |
| make `DIR/FILE` a symbolic link | `chmod` follows it to the old inode, as before |
| have the next job pass the change on, from the old image | The rights are wrong until then, which may be for ever. And it cannot know whether the user has since seen the mode and chosen it, so it could open a file days later |

What holds is that the new file is whole, with the rights that the old one had just before that `chmod`, and that a second `chmod` lasts.
[A script](../testing/regressions/folder/death_within_a_flat_rename_costs_more_than_a_chmod.py) checks that.

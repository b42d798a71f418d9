# Whose is `DIR/FILE`?

## The problem

A save took `DIR/FILE` for its own if FILE had a flat checkpoint. But a checkpoint is a directory that anybody may copy in, and the next
save then destroyed the user's own file of that name. [Review 7](review-7.md) found that three times. Our fixes had compared 16 places of the
file, and only for mixed formats. They still lost a file beside a lone flat checkpoint, and a copy that had been edited between those places.

The opposite case looks the same. After the newest directory is removed by hand, `DIR/FILE` is Sheaf's, and matches nothing that is kept. A save
must replace it. A restart should too, and did not, so other programs went on reading the checkpoint that had been removed.

## The rule

Sheaf replaces or removes the file only on evidence (`store/folder/ownership.rs`), whatever `SHEAF_FORMAT` says. It is a link to a kept image, or
has all the bytes of one, or carries a mark. The options for that third kind were weighed by reasoning, and only the last was built.

| option | why not, or why |
| --- | --- |
| a record in `.sheaf` | promise 9 lets people delete that, and every save would write one more file |
| a further link to the image in `.sheaf` | the same, and it would hold the space of a file that its user has deleted |
| a record in `FILE.sheaf/`, or in the older checkpoints | promise 9 has no place for the first, and committed checkpoints never change |
| move an unknown file aside, and save | loses nothing, but a user's file would change its name, and each going back would leave an image behind |
| **an extended attribute on the image** | chosen. It is set before the commit, and needs no sync, no name and no tidying |

`cp -a` copies a mark, so it must say more than "Sheaf wrote this" (`core/folder/mark.rs`). It names the inode and the time of the last write,
so that an edited copy fails. It names its `FILE.sheaf`, its own save and its base, so that another run's image fails.

The usual save looks at two inodes, as it used to look at one name. Marking takes five more calls, beside the writing of the description. That was not timed.

## What went wrong on the way

- A first save had no `FILE.sheaf` to name. When its directory was emptied, nothing vouched for the file. It now marks in its turn, once that exists.
- One seed of `flat` in 1,000 hung. A rival replaced the file between two looks, and the save began to compare 40 TB of holes. It now looks
  again before it compares, and skips holes.

The simulator no longer excuses a flat file that stays at a removed or damaged checkpoint after a restart. It lets a job take the file back
only as far as a person has gone back. Its folder always has marks, and is never a copy, so `testing/e2e/flat_name.rs` tests the rest.

## What is left

Each of these is refused, although the file was Sheaf's. Deleting `DIR/FILE` cures it.

- The newest directory or image has gone, and there is no mark: the file system has no extended attributes, or the folder was copied without them.
- A folder is copied by `cp -a`, and two or more of its newest directories are removed before any save there.
- A copy that was taken under a running job has a `DIR/FILE` whose checkpoint it lacks.

The first save in a copy without links or marks reads the file and an image, in one process. And a file that is overwritten in place is
still the image, so it is replaced.

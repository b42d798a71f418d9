# Whose is `DIR/FILE`?

The rule has since become stricter: see [flat-users-file](bugs/flat-users-file.md) and [flat-late-write](bugs/flat-late-write.md).
The checksum in the mark has gone, and a claim on the older file now ends.

## The problem

A save took `DIR/FILE` for its own if FILE had a flat checkpoint. But a checkpoint is a directory that anybody may copy in, and the next
save then destroyed the user's own file of that name. [Review 7](review-7.md) found that three times. Our fixes had compared 16 places of the
file, and only for mixed formats. They still lost a file beside a lone flat checkpoint, and a copy that had been edited between those places.

The opposite case looks the same. After the newest directory is removed by hand, `DIR/FILE` is Sheaf's, and matches nothing that is kept. A save
must replace it. A restart must not: the directory may have been lost by accident, and then the file is the last copy.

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

`cp -a` copies a mark, so it must say more than "Sheaf wrote this" (`core/folder/mark.rs`).

| it names | so that |
| --- | --- |
| the time of the last write, and the length | an edited file fails |
| its own save | it is known while its checkpoint is kept, even if the image is lost |
| its `FILE.sheaf`, and up to 31 checkpoints that were kept then | it is known as a successor of the newest that is left. A fork's image fails, and so does one that has expired |
| the inode that was `DIR/FILE` then | a replacement that a crash has cut short can be finished, even if the older directory has gone |

A number alone would not show a successor, since numbers are used again after going back.

A job that only reads replaces the file only if it is missing, is a link to an older image that is kept, or is what the newest was saved to replace.

The usual save looks at two inodes, as it used to look at one name. Marking also lists `FILE.sheaf` and reads the kept descriptions, 32 at most, beside the
writing of its own. That was not timed.

## What went wrong on the way

- A first save had no `FILE.sheaf` to name. When its directory was emptied, nothing vouched for the file. It now marks in its turn, once that exists.
- One seed of `flat` in 1,000 hung. A rival replaced the file between two looks, and the save began to compare 40 TB of holes. It now looks
  again before it compares, and skips holes.

- **We let a restart take the file back**, so that other programs would not go on reading a checkpoint that had been removed, and we loosened two of the
  simulator's rules to allow it. That took the absence of a directory for evidence, and a purge leaves the same absence. A review then had a job that only
  reads destroy the last copy of a confirmed checkpoint. Both rules are back as they were. Having to loosen them should have stopped us.
- The first mark vouched for any image that had ever been saved here, for a fork's image by its base, and for an edited one by its inode. Each of
  those cost a person's file.

Seed 1351 of `flat` then showed an error in the simulator's model. A description rotted after a save had read it, so the folder still knew that a number had
never been committed, and said so. The model demanded `SHEAF_EXPIRED`. It now allows the true answer too, if the save had begun before the damage.

Two more of the first 10,000 seeds were errors in Sheaf.

- **4058, a wrong answer.** A job died between its renames, and a purge took its staged image. Whoever finished the commit took the missing name for one
  that had been renamed, and put the new list of arrays beside the old file. It now looks at the file before it publishes a list, and at the list before it
  publishes a file. Ending a turn could open the same gap under a holder that was only paused, so staged names are now deleted last first. That order has no test of its own.
- **6987.** A job that had joined in a full folder had no directory for its run. A save to a file made one, but a save to a draft did not, and gave `SHEAF_PEER_LOST`.
  Other changes have since moved this seed, so no test in the suite reaches the case. The fix was checked by replaying the seed on the code that had failed.

Seeds 1504, 2783, 3850, 5067 and 9612 lost the newest image or directory after a replaced writer's write had landed late. That changes no byte, but the
file's new time looked like an edit. Trusting any file whose save had replaced a writer could destroy a real edit, and still failed 9612 (af62481). So such a save now reads its image back, and puts
a checksum in the mark. One process does that while the save waits, so it gives up after 256 reads of four stripes. That was not timed.

The simulator's folder always has marks and is never a copy, and nobody puts files back in it, so `testing/e2e/flat_name.rs` tests the rest.

## What is left

Each of these is refused, although the file was Sheaf's. Deleting `DIR/FILE` cures it.

- The newest directory or image has gone, and there is no mark: the file system has no extended attributes, or the folder was copied without them.
- The newest directory or image has gone, and the file's time has been changed by `touch`. That looks like an edit.
- A folder is copied by `cp -a`, and its newest directory is removed before any save there. That looks like a fork.
- More than 31 of the newest directories are removed by hand.
- A copy that was taken under a running job has a `DIR/FILE` whose checkpoint it lacks.

The first save in a copy without links or marks reads the file and an image, in one process.

Of the first 10,000 seeds of `flat`, only 9429 still fails. The simulator's own model of drafts panics (`check/history/drafts.rs`), and the cause is not known.

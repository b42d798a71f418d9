# A lost race to abort a save hung a job on ceph-fuse

**Showed.** In the chaos campaign on CephFS, a job waited for ever in a `statx` of `trash-TICKET`, and could not be killed. The metadata server had no request.

**Found by.** CI, once, on a loaded machine.

**Cause.** A bug of ceph-fuse 16.2.15. If another client takes away the source of a rename after the kernel has looked it up, every later lookup of the
destination waits in `Client::_lookup`. Three clients that race to rename one directory, and then `stat` the new name, hung at the third try, without Sheaf.
All who aborted one save renamed it to the same name, so the loser later found that name in a listing, and looked it up.

**Fix.** Each process that races for a name renames it to one of its own, and uses that only if a listing has it. The same goes for a draft that is
thrown away, and for a file that a flat save has displaced.

**Test.** `two_that_abort_one_change_use_different_names_in_the_trash`, and the campaign.

**Cost.** One more listing in a flat save. Not measured.

The same bug of ceph-fuse later showed [on ordinary paths](paths-race-for-a-note-hung-ceph-fuse.md).

## What remains

These renames have a fixed destination, and a source that another process may take away. `kit/lost_rename.c` shows where ceph-fuse would then hang.

| rename | who takes the source | shown by |
| --- | --- | --- |
| on a path, `.next` to the file | another job's commit, or its open if the file is missing or room is short | `paths/race_to_commit_hangs_ceph_fuse` |
| the staged image or list to a flat file's name | whoever finishes a committed save, which a rival does without a wait | `folder/overtaken_rename_hangs_ceph_fuse` |
| a flat file's list into the turn, for a purge | the same | reading |
| a prepared directory to its checkpoint's number, or to the turn | whoever aborts the save | reading |
| an export's file out of its turn | an export that has waited 5 s | reading |
| on a path, `.new` to the job's record | another job's commit, which had also seen a `.new` in its listing | reading |
| on a path, the file to `.previous`, after a failed sync | whoever deletes the file | reading |
| a name in the trash that is not UTF-8, to one that is | another process that empties the trash | reading |

In the first five, taking the source away is what stops a process that may only be paused, and the destination is a name that others must find.
Neither can change. To avoid the lookup would not help, since the next job on that node makes it. Waiting for the other process first would make
the race rarer, but puts a wait in the way of every restart after a crash. That has not been tried. The last three need two rare events at once.

All other renames have a source that only one process touches, or a random destination that is found by a listing.
`scripts/cephfs` has each client log the name on which it waits, as "rename is on the way".

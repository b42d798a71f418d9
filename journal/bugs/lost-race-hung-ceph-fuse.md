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

**What remains.** The turn, a checkpoint's directory and a flat file have fixed names. By reading, ceph-fuse can still hang on one of those if a save is
aborted within that very rename. That is a file system that does not answer, and it takes a new mount. We have not seen it.

# A `chmod` takes an open file from its job (open)

The copy back and the stand-in have since gone, with the bugs that they left open: [a path is renamed or written in place](../renamed-or-in-place.md).

**Shows.** Under `SHEAF_PATHS`, `chmod 444` of an open file with a second hard link makes the close part the links, with a notice. After `chmod 200` of any open file, the first write fails.
So does the close of another user's file that the job's user may no longer write. Without the layer, a handle keeps the access that its open had.

**Found by.** A tester.

**Cause.** The copy into the draft, the copy back and the commit's link all reach the old inode by its name, long after the open.

**Open.** No fix has been tried. Any rank may make the copy, so each would have to hold a descriptor of the old inode from the open on.

**Test.** `paths/chmod_takes_an_open_file_from_its_job`, expected to fail.

# A small disk kept no replaced version

**Showed.** With under 1 GiB free, the close of half a save destroyed the last whole one, however small that was.

**Found by.** A tester of the known bugs.

**Cause.** The margin of free room that a version needs had a fixed gigabyte in it.

**First fix.** On such a disk the margin was half of what was free at the close, and at least twice what the version took. Below that, a version still went on a guess.

**Fix.** A close always keeps the version, and only a write that uses the room takes it.

- A rank's write that finds no room removes the versions on that disk. It used to remove those on every disk, and only on ranks that had saved.
- So does a program that a rank has started, which inherits the layer. It finds the rank's list in `/proc`. To let it look in directories lost: the user's `cp` of a dead job's version would remove its own source.
- So do glibc's streams (`shim/room.c`).
- For any other writer, the watching thread acts once seven eighths of what was free at the close have been used, and less than 1 GiB is left.

**Test.** `paths/unfinished_save_on_a_small_disk_destroys_the_last_one`, `paths/unfinished_save_on_a_tight_disk_destroys_the_last_one`, `paths/replaced_version_goes_for_another_disks_room`.
`paths/replaced_version_stays_while_the_disk_fills` demanded that 4 MiB go while 1,012 were free, which is such a guess. It now fills the disk.

**Cost.** A program outside the job that fills a tight disk between two looks may lack the version's room. A rank that has saved keeps one more descriptor.

# One slow disk holds up every partial save (open)

**Showed.** One of three servers read 8 MiB/s. A save of 4 KB over a file of 1 GiB took 86 s, and 2 s if that server was dead.

**Found by.** A tester, of the fix that has servers read what a save inherits.

**Cause.** The save waits for every server's reading, for up to 4,000 s.

**Tried.** After 20 s or more, the last server's parts were rebuilt beside its reading, as they are beside a late seal (87a52f2f). That save then took 23 s.
It was undone, since it failed saves that had succeeded. If the other servers had less room than the slow one's share, the rebuild filled their disks and failed,
and what its finished tasks had written stayed until the save ended. Another job's save got `SHEAF_NO_SPACE`. So did the save itself, if it then had to rebuild
a rotten part, as its wait for room was spent. A rebuild that merely lost the race left its objects too.

**Left to try.** Begin that rebuild only if the others have room for the late parts, and stop it at its first lack of room. When it fails or loses, revoke all its epochs
and reclaim them at once. Give it a clock of its own for retries.

**Test.** `servers/one_slow_disk_holds_up_a_partial_save` is expected to fail. `servers/rebuild_beside_a_slow_reading_fills_the_disks` must hold.

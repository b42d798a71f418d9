# A long save waited long for a server that never confirmed (open in part)

**Showed.** A save that had taken 700 s waited 700 s more for a server that answered probes, and never answered its seal.

**Found by.** The review.

**Cause.** The deadline grows with the save, because [a fixed one made saves on slow disks endless](../refusing.md#a-save-that-never-ended). It grew whatever the disk was doing.

**Fix.** The server is given up once its probes have shown an idle disk for 40 s in all. No queue can explain that wait.

**Open.** If the disk is at work all the while, the probes show the same as for a seal that waits behind 128 slow stripes, which must not be given up.
To tell them apart, a server would have to report the progress of each request. There was no time to try that.

**Test.** The tests in `store/servers/remote.rs`. `a_long_save_gives_up_on_a_busy_server_that_never_confirms_within_a_minute` is expected to fail.

**Cost.** None. The probes were sent already.

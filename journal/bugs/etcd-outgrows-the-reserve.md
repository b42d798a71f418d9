# Reads make etcd outgrow the reserve

**Showed.** On a full disk that etcd shares, about 2,000 reads of a checkpoint with 120 KB of attributes use up the reserve. The catalog then ends, and reads and `sheaf rm` fail until you make room.

**Found by.** A tester.

**Cause.** Each read stores the checkpoint's whole record in its hold, and etcd compacts only every five minutes.

**Fix.** The list of arrays and attributes is stored in the checkpoint, so a hold has a few hundred bytes. 3,000 reads take 1 MiB.

**Test.** `servers/etcd_outgrows_the_reserve`. It runs all its reads now, which took over 900 s beside the other tests while its loop device had barriers.

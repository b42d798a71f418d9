# Reads make etcd outgrow the reserve

**Shows.** On a full disk that etcd shares, about 2,000 reads of a checkpoint with 120 KB of attributes use up the reserve. The catalog then ends, and reads and `sheaf rm` fail until you make room.

**Found by.** A tester.

**Cause.** Each read stores the checkpoint's whole record in its hold, and etcd compacts only every five minutes.

**Open.** No fix has been tried, for lack of time.

**Test.** `servers/etcd_outgrows_the_reserve`, expected to fail.

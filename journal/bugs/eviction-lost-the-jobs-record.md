# An eviction lost the job's record of an open file

**Showed.** On an ordinary path on Lustre, a close failed after an eviction, and so did every later open of the file by that job.

**Found by.** A run on Lustre: see [its journal](../lustre.md#the-jobs-record-is-not-synced).

**Cause.** The record was written and renamed with no sync, and an evicted client drops such writes with no error.

**Fix.** On Lustre the record is synced and read back before its rename, and written again if it is lost.

**Test.** `paths/eviction_fails_every_later_open_of_a_path`, which imitates Lustre. The fix has not run on a real one.

**Cost.** On Lustre only, a sync and a read for each change of the record, under the job's lock. That was not timed.

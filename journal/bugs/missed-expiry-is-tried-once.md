# A save tries only once to make up for a missed expiry (open)

**Shows.** A folder has room for one more checkpoint than it keeps, and a job was killed just after a commit. The next save gets `SHEAF_NO_SPACE`, and the one after it succeeds.
One passing fault causes that each time. With no fault, it came once in 745 tries on a busy machine.

**Found by.** The review of the changed tests, which repeated `folder/missed_expiry_and_chmod_fill_the_quota_for_good`.

**Cause.** `make_room` calls `expire_overdue` only in an attempt's first round, and [that](missed-expiry-fills-the-folder.md) only logs its failures.
The case with no fault left no log. Probably the save's own writes took the room that the expiry had freed from the reserve.

**Not tried.** Later rounds could repeat an expiry that has failed.

**Test.** `folder/missed_expiry_is_made_up_for_only_once`, which is expected to fail. The two `missed_expiry_*_the_quota_for_good` can fail for the same reason, about once in 150 runs of both.

# A save tried only once to make up for a missed expiry

**Shows.** A folder has room for one more checkpoint than it keeps, and a job was killed just after a commit. The next save gets `SHEAF_NO_SPACE`, and the one after it succeeds.
One passing fault causes that each time. With no fault, it came once in 745 tries on a busy machine.

**Found by.** The review of the changed tests, which repeated `folder/missed_expiry_and_chmod_fill_the_quota_for_good`.

**Cause.** `make_room` called `expire_overdue` only in an attempt's first round, and [that](missed-expiry-fills-the-folder.md) only logs its failures.
The case with no fault left no log. Probably the save's own writes took the room that the expiry had freed from the reserve.

**Fix.** A later round repeats it if it has met an error that may pass. At first every round did, and a tester found that a slow folder of 1,200 files then refused a save after 120 s, and not 52.

**Test.** `folder/missed_expiry_is_made_up_for_only_once` and `slow_full_folder_is_searched_again_before_a_refusal`.

**Cost.** While such errors go on, a save that finds the folder full lists all its files in each round.

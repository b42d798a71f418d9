# Half of a failed close was committed by a process outside it

**Showed.** Rank 0's close failed in an outage of the folder. Rank 1 was the first to reach the folder again. It opened the file, appended and closed, and its checkpoint had rank 0's synced half.

**Found by.** A review of the fix of [its twin](failed-close-stays-in-its-draft.md).

**Cause.** A close took every member of its draft for sound, unless the store said otherwise. One that cannot reach the store cannot say so.

**Fix.** In a folder, a close of a shared draft asks a question there, and commits only when every other member has answered or left (`store/folder/vouching.rs`).
So must any rank that has a handle of its own. A process stops answering before its close reports a failure. After 25 s without an answer the close fails, and ends the draft.
On servers, a close that fails returns only when the catalog has ended the draft, as promise 2 allows.

**Test.** `stored/failed_close_is_committed_by_a_process_outside_it`, and `a_close_commits_nothing_beside_a_member_that_has_failed_untold` in `testing/e2e/drafts.rs`.
On servers, `a_failed_close_returns_only_when_no_other_open_can_commit_its_writes` in `coordinator/src/client/tests.rs`.

**Cost.** In a folder each open for writing lists one directory twice a second, and a close beside another open or handle waits up to 0.5 s for that. Such a close now fails if the other's
process is stopped for 25 s. A file that all ranks open once, together, closes as fast as before. Not measured.

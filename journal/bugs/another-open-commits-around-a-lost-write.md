# Another open committed a stored file that lacked a rank's writes

**Showed.** One rank could not store its independent write. Others then opened the file by themselves, and their close committed their own parts of the save without that rank's.

**Found by.** A review of a change that never landed, which had the same fault for collective writes.

**Cause.** Only the open that had lost the write knew of it. It ended the job's draft at its own close, which was too late.

**Fix.** A rank that loses a write ends the draft before its call returns. In a collective call one rank does so, and the others make sure of it before they next open or commit the file.
A sync or a close reports the loss itself, and not the other ranks' errors that follow from it. A rank that cannot reach the store at all goes on trying.
Until it succeeds, another open's close can still commit, as it can while writes merely wait in a buffer.

**Test.** `stored/second_open_commits_around_a_lost_write`.

**Cost.** None without a failure. A failing write may wait for the store once more.

# The searches for room queue up (open)

**Showed.** In a full folder with 1,000 other files and 2 ms for each lookup, a save through MPI-IO took over 170 s, where it had taken 30 s.
A refusal took 155 s, where it had taken 56 s. That breaks promise 21.

**Found by.** A tester of [the fix that lets the searches take turns](each-write-to-a-full-folder-reads-the-newest-again.md), which caused it.

**Cause.** Each write that finds the folder full makes its own pass over all files, in `expire_overdue`. Those passes now run one after another, and each write waits for them all.

**Fix.** None yet. A search could end at once if another has both begun and ended while it waited.

**Test.** `folder/searches_for_room_queue_up`.

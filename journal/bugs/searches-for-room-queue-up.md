# The searches for room queue up

**Showed.** In a full folder with 1,000 other files and 2 ms for each lookup, a save through MPI-IO took over 170 s, where it had taken 30 s.
A refusal took 155 s, where it had taken 56 s. That breaks promise 21.

**Found by.** A tester of [the fix that lets the searches take turns](each-write-in-a-full-folder-reads-the-checkpoint-again.md), which caused it.

**Cause.** Each write that finds the folder full made its own pass over all files, in `expire_overdue`. Those passes ran one after another, and each write waited for them all.

**Fix.** A search ends at once if another has both begun and ended while it waited, so all that wait together share one pass.

**Test.** `folder/searches_for_room_queue_up`.

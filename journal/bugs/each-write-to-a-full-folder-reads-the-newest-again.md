# Each write to a full folder reads the newest checkpoint again

**Showed.** With `SHEAF_KEEP=1`, after a kill just after a commit, the next save through MPI-IO read all of the newest checkpoint once for each write that had found the folder full. That went on after the room was free.

**Promise.** Row 135.

**Found by.** A tester of the clients.

**Cause.** Each such write searched for overdue checkpoints. All found the same one, and then queued for [the reading](unread-save-pushes-out-the-only-checkpoint.md) without looking again.

**Fix.** A process's searches take turns, so the later ones find nothing overdue. Each process that has found the folder full may still read the checkpoint once, beside the others.

**Test.** `folder/each_write_to_a_full_folder_reads_the_newest_again`.

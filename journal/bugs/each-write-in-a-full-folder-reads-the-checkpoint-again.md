# Each write in a full folder reads the checkpoint again

**Showed.** With `SHEAF_KEEP=1` a job was killed just after a commit, in a folder with room for two checkpoints. The next save, by four ranks through MPI-IO, read the newest one whole 14 times. Where one reading took 50 s, the save of two ranks had not ended after 200 s, long after the room was free.

**Promise.** Rows 135 and 46, and the cost that [the fix](unread-save-pushes-out-the-only-checkpoint.md) names.

**Found by.** A tester of the clients.

**Cause.** Each write of a draft that finds no room calls `make_room`, on every rank, and each such call had `expire_overdue` read the checkpoint. Within a process those readings queued in `begin_look`, and none looked whether anything was still overdue when its turn came.

**Fix.** In part. A process's searches take turns, so the later ones find nothing overdue.

**Still open.** Each process that finds the folder full reads the checkpoint once, beside the others. Four ranks read it 3 or 4 times in each of 42 runs, where one reading would do. Nothing records a reading, and it comes before the file's turn is taken, so no process knows of another's.

**Test.** `folder/each_write_to_a_full_folder_reads_the_newest_again` for one process. `stored/each_write_in_a_full_folder_reads_the_checkpoint_again` for four, which is expected to fail.

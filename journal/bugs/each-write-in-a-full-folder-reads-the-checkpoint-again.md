# Each write in a full folder reads the checkpoint again

**Showed.** With `SHEAF_KEEP=1` a job was killed just after a commit, in a folder with room for two checkpoints. The next save, by four ranks through MPI-IO, read the newest one whole 14 times. Where one reading took 50 s, the save of two ranks had not ended after 200 s, long after the room was free.

**Promise.** Rows 135 and 46, and the cost that [the fix](unread-save-pushes-out-the-only-checkpoint.md) names.

**Found by.** A tester of the clients.

**Cause.** Each write of a draft that finds no room calls `make_room`, on every rank, and each such call has `expire_overdue` read the checkpoint. Within a process those readings queue in `begin_look`, and none looks whether anything is still overdue when its turn comes.

**Fix.** None yet.

**Test.** `stored/each_write_in_a_full_folder_reads_the_checkpoint_again`.

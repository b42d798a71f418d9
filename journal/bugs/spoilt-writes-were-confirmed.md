# A save that its disk had spoilt was confirmed

**Showed.** One disk of six stored zeros for some blocks of a save, which succeeded. After the loss of another server the checkpoint could not be read, and with `keep` 1 the one before had expired.
In a folder with `SHEAF_KEEP=1`, one spoilt save left no whole checkpoint.

**Found by.** A tester of the known bugs, from an excuse in the simulator.

**Cause.** A commit read all that it inherited. Of its own writes it read a sample on servers, and nothing in a folder.

**Fix.** On servers, every part that an attempt has written is read after its sync, as the inherited ones are (`must_read` in `coordinator/durable.rs`). A damaged one is written again elsewhere, and the save succeeds.
That covers repairs too. Reading within each server's seal lost, because a seal has a short deadline, and a writer's early seal a shorter one.

A folder has no parity, so there the older checkpoint is the redundancy. If a file keeps only one, a save or a close reads its segments and its manifest from beneath the page cache before its commit, and the nodes share that.
Damage fails it with `SHEAF_UNAVAILABLE`. With a larger `keep` nothing is read, and a spoilt checkpoint is [rot that nobody has read](../../docs/folder.md#limits).

**Test.** `servers/rot_during_a_save_is_confirmed`, which spoils six stripes and then every one, and `folder/spoilt_save_pushes_out_the_only_checkpoint`.
The simulator excuses only rot after a save's first round of syncs, where it excused all from the start of the call.

**Cost.** Every save on servers reads all its stripes once more, on the servers' own disks, and takes one more round trip. Where disks are the limit, that can double its time. So it is in a folder with `SHEAF_KEEP=1`.
A disk that begins to crawl only during the reading is waited for as long again as the others took. A new kind of task changes the protocol.

# An export lost the checkpoint that it held

**Found by.** A tester of the operator's tools.

**Showed.** On servers, a job saved twice during an export, which then failed with `EXPIRED`.

**Cause.** The listing held the checkpoint, but each batch was a new read by number, and so was the last check.

**Fix.** The export holds the checkpoint from start to end. After each batch it asks whether the number still stands for that, and if not it reads the batch from the hold.
Reading only from the hold would be simpler, but fetches a block for each of many tiny pieces.

**Test.** `servers/export_beside_a_saver_loses_the_checkpoint_that_it_holds`.

**Cost.** One more hold, and a read of the catalog for each 128 MiB.

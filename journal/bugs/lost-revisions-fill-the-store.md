# Ranks that publish at the same time fill the store (open)

**Shows.** Four ranks each make an independent `H5Dwrite` of four bytes and exchange a message, in a loop. After 1,100 steps the open file takes 1 GB of a folder. In 32 MiB the save fails within 500 steps.
On servers it grows as fast.

**Found by.** A tester of [the fix](hdf5-deleted-dataset-overwrites-a-new-one.md) that publishes at each message. Before that fix the program passed.

**Cause.** The ranks race for each revision of the draft. Each stores a manifest that lists all segments so far, and a loser's stays until the draft ends.

**Test.** `stored/hdf5_writes_between_messages_fill_the_folder`, expected to fail.

# In a folder, a rotten checkpoint counts towards `keep` (open)

**Showed.** With `SHEAF_KEEP=2`, a bit of checkpoint 2 flipped. Save 3 let checkpoint 1 expire, which left one that could be read. Promise 41 says that no damaged checkpoint counts.

**Found by.** Reading the code.

**Cause.** A commit judges the older checkpoints by their descriptions and the lengths of their files.

**Why it stays.** No fix was tried. Only reading shows rot, and an earlier reading says nothing about later rot. So before anything expires, each save would have to read
all of the `keep` - 1 older checkpoints that stay, from one node. The checkpoint just saved is not at risk, since a save [reads what it inherits](inherited-files-unchecked-in-a-folder.md).
Nothing expires that would have stayed without the rot.

**Test.** `folder/rotten_checkpoint_counts_towards_keep`, which is expected to fail.

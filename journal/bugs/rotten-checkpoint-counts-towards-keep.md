# In a folder, a rotten checkpoint counted towards `keep` (open in part)

**Showed.** With `SHEAF_KEEP=2`, a bit of checkpoint 2 flipped, and a restart got `SHEAF_CORRUPT`. Save 3 let checkpoint 1 expire, which left one that could be read. Promise 41 says that no damaged checkpoint counts.

**Found by.** Reading the code.

**Cause.** A commit judged the older checkpoints by their descriptions and the lengths of their files.

**Fix.** A job whose collective read or partial save meets rot leaves an empty file in `.sheaf/damaged`, for each checkpoint that holds the file. A commit takes those for incomplete.
The note is not in the checkpoint's directory, which a reader must leave alone.

**Test.** `folder/rotten_checkpoint_counts_towards_keep` and `folder/rot_that_a_job_has_met_pushes_out_a_good_checkpoint`.

**Cost.** A commit under which something may expire lists one more directory. Not measured. A checkpoint that is mended by hand still does not count, so one more is kept until it expires.
The note of a removed checkpoint stays until a later save of its file.

**Still open.** Rot that no job has met: `folder/unread_rot_counts_towards_keep`. No attempt was made, for this reason. Only reading shows rot, and an earlier reading says nothing about later rot.
So before anything expires, each save would have to read all of the `keep` - 1 older checkpoints that stay, and we have decided that a full save reads nothing. `sheaf verify`, `export` and `mount` may write nothing
in the folder (promise 42), and so cannot pass on what they find. The checkpoint just saved is not at risk, since a save [reads what it inherits](inherited-files-unchecked-in-a-folder.md).

The readers that share their code with those commands leave no note either, such as Python's. Nor does a read through a draft. Those could, and that was not tried. A note goes with `.sheaf`, and is not synced.

# In a folder, a rotten checkpoint counted towards `keep` (open in part)

**Showed.** With `SHEAF_KEEP=2`, a bit of checkpoint 2 flipped, and a restart got `SHEAF_CORRUPT`. Save 3 let checkpoint 1 expire, which left one that could be read. Promise 41 says that no damaged checkpoint counts.

**Found by.** Reading the code.

**Cause.** A commit judged the older checkpoints by their descriptions and the lengths of their files.

**Fix.** A job whose collective read or partial save meets rot leaves an empty file in `.sheaf/damaged`, for each checkpoint that holds the file. A commit takes those for incomplete.
The note is not in the checkpoint's directory, which a reader must leave alone.
MPI-IO works on a draft, which has links to the checkpoint's files, and at first left no note. Now an open, read, write or close that meets rot notes each checkpoint that holds
the file which the error names. It does so only if the draft has that file at its full length, so a link that a purge has taken blames no checkpoint.

**Test.** `folder/rotten_checkpoint_counts_towards_keep`, `folder/rot_that_a_job_has_met_pushes_out_a_good_checkpoint`,
`stored/rot_that_mpi_io_has_met_counts_towards_keep` and `stored/rot_met_by_any_call_counts_towards_keep`.

**Cost.** A commit under which something may expire lists one more directory. Not measured. A checkpoint that is mended by hand still does not count, so one more is kept until it expires.
A folder that has room for just `keep` + 1 checkpoints takes one more save, and then gives `SHEAF_NO_SPACE` until the rotten directory is removed by hand, as it does for one that is cut short.
The note of a removed checkpoint stays until a later save of its file. Each call of MPI-IO that fails on rot reads the descriptions of the file's checkpoints, on each rank that meets it.

**Still open.** Rot that no job has met: `folder/unread_rot_counts_towards_keep`. No code was tried, since no fix exists while a full save reads nothing, as we have decided.
Take two folders that differ in one stored bit of checkpoint 2. Rot changes no name, length or time, so a save that reads none of those bytes does the same in both. Yet it must let checkpoint 1
expire in one, and keep it in the other. To tell them apart, each save would have to read all of the `keep` - 1 older checkpoints that stay, since an earlier reading says nothing about later rot.
The checkpoint just saved is not at risk, since a save [reads what it inherits](inherited-files-unchecked-in-a-folder.md).

Nor can `sheaf verify`, `export` or `mount` pass on what they find. They may write nothing in the folder (promise 42), which `folder/rot_that_a_job_has_met_pushes_out_a_good_checkpoint` checks after
they have met rot. And all that Sheaf keeps must be in the folder. A note in the user's home would not reach another user's job, or a copy of the folder.

Python's readers are jobs, and leave a note. A note goes with `.sheaf`, and is not synced. In a sticky folder, another user's job can make `.sheaf/damaged` first, and so close it to the owner's.

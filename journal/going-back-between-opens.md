# A file that goes back between two opens of a job

An MPI-IO close that writes only some bytes inherits the rest. If `sheaf rm` or a restore has taken the job's last
checkpoint away meanwhile, that mixes two states. The rule is in `crates/file/src/going_back.rs`.

| question | chosen | what lost, and why |
| --- | --- | --- |
| where the job remembers | in each process. The ranks of an open go by the latest that any of them has | A note in the store would reach ranks that had no part in the last open, but a restore takes it back too |
| how it learns what it committed | the close returns it | A second request would race with the removal, and could keep a close that has succeeded waiting |
| what fails | a close, unless it replaces or cuts off all the bytes of both versions | To fail the open would stop a model whose next save is whole |
| what a read does | only a read of the whole file ends the refusal | Any read, as in the library. PnetCDF and HDF5 read a header in every open, so their guard would never act |
| a path that has no checkpoint | the save is a new file's | To refuse would stop models that move their restarts away, if their saves have gaps or shrink. That looks just like `sheaf rm` |

Ranks that save in turn into a renamed directory's place find a checkpoint that does not descend from theirs.
It passes if their own job made it, and no earlier than what they know. That compares clocks, in seconds.

## What it misses

- An open none of whose ranks had a part in the last save or open of the removed checkpoint.
- `sheaf rm FILE` of a whole file that the model names by its path, or that HDF5 may create. That counts as a deletion, as `rm` does without Sheaf.
- Going back to a checkpoint that other ranks of the job made in the same second as the removed one, by their clocks.

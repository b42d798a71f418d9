# An old damaged checkpoint counted towards `keep`

**Showed.** With `SHEAF_KEEP=12` and checkpoint 3 damaged, save 13 removed checkpoint 1, and left 11 whole ones.

**Found by.** The review.

**Cause.** A commit looked only at the 8 newest of the older checkpoints, and took the rest to be whole.

**Fix.** Once a file has as many as it keeps, a commit looks at all.

**Test.** `folder/old_damaged_checkpoint_counts_towards_keep`.

**Cost.** From then on, each save reads the description of every kept checkpoint, and looks at the lengths of its files. With a `SHEAF_KEEP` of thousands that is slow. Up to 9, nothing changes.
With 200, a save of 8 MB takes 54 ms in place of 30 ([measured](../cost-of-fixes.md#after-the-last-fixes)).

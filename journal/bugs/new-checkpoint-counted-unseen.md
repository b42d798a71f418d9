# A save that had lost a file pushed out the last good checkpoint

**Showed.** With `SHEAF_KEEP=1`, a file of the save was deleted while its description was written. The save succeeded, the checkpoint before expired, and the new one was `SHEAF_CORRUPT`.

**Found by.** A tester who purged at each step of a save.

**Cause.** The expiry took the new checkpoint for whole without a look.

**Fix.** Last of all, the expiry looks at the new checkpoint's description and lengths. A save also lists its files once more in its turn, and fails if one has gone.
That listing alone would only have shortened the window. Letting nothing at all expire under a damaged one failed in the simulator: what an earlier commit had left behind then stayed too.

**Test.** In `folder/`: `save_that_has_lost_a_file_pushes_out_the_last_good_one` and `new_checkpoint_that_is_damaged_pushes_out_a_good_one`.

**Cost.** One more listing for each 256 grants before the commit. If anything is to expire, one call for each new file, which comes after the outcome if there are over 128. Not measured.

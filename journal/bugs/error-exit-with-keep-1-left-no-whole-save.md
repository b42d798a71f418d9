# After an error exit, a file that kept one checkpoint had only the half

**Showed.** With `SHEAF_KEEP=1`, an exception closed half an HDF5 file, and the job exited with 1. The file was in doubt, and no earlier version was left.

**Found by.** A tester, which was a language model.

**Cause.** Expiry spared earlier versions only under a checkpoint that was in doubt at its commit. This doubt arises later.

**Fix.** The commit of a close that may be cut short spares the version that the refusal would name, on servers and in folders. As on a path, that goes with the next commit, or for room while there is no doubt.

**Test.** `stored/error_exit_with_keep_1_loses_the_last_whole_save`, and `stored/version_kept_for_an_error_exit_yields_its_room`.

**Cost.** With `SHEAF_KEEP=1`, a file of HDF5, netCDF or PnetCDF has two checkpoints between saves, and three during one if there is room. If the older has yielded its room before the error exit, the refusal still names it.

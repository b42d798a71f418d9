# `sheaf verify` passed a flat file that was cut short

**Found by.** A tester of the operator's tools.

**Showed.** In a folder that was restored with `cp -r`, `DIR/FILE` had half of its bytes. `sheaf verify` called the file intact.

**Cause.** It read only the images, and in such a copy the file is no link to one.

**Fix.** If all checkpoints are whole, it compares such a file with them. It fails if none has its bytes, and says that the checkpoints are whole, so that nobody goes back. The flat files of `SHEAF_FROM` are not compared.

**Test.** `folder/verify_passes_a_copy_whose_flat_file_is_cut_short`.

**Cost.** In a copy, verifying reads the file and one image more.

# A flat save of every cell was refused for its fill value

**Showed.** Two ranks held all of an array, and a change of its `_FillValue` gave `SHEAF_INVALID`.

**Found by.** A tester, which was a language model.

**Cause.** Ranks that list the same arrays send only a digest, so the root counted the cells of rank 0 alone. Cells of maps were not counted at all.

**Fix.** Each rank sends its counts beside the digest, and the leaders add them up. Maps count too.

**Test.** `folder/flat_save_of_every_cell_is_refused_for_its_fill_value`.

**Cost.** A few bytes for each array in a rank's summary.

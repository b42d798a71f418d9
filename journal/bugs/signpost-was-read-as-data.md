# A signpost was read as data

**Showed.** A rank got the English text by `fopen`, or by MPI-IO through a link or after a rename.

**Found by.** A tester, which was a language model.

**Cause.** The guard of plain reads passed signposts over, and a path that matched no setting was left to MPI unseen.

**Fix.** The judge refuses any signpost, also within MPI's own open. See [the design](../one-judge.md).

**Test.** `stored/signpost_is_read_as_data`.

**Cost.** One `fstat` for each open.

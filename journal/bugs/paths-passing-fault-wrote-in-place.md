# On ordinary paths, one passing fault left the file to MPI

**Showed.** One `EIO` as the layer opened its draft or copied the file. The job said that the file was left to MPI, wrote in place, and its death tore the file.

**Found by.** The outside review.

**Cause.** Every error counted as a lasting obstacle. So did a name that a rival had just taken away.

**Fix.** Unless the error comes of rights, room or the kind of file system, the open or the copy starts over, three times in about a second. MPI's own open of the draft gets one more try.
A fault that outlasts those still leaves the file to MPI, with the notice, since promise 13 allows no refusal.

**Test.** `paths/passing_fault_tears_the_file`.

**Cost.** Such an open takes up to 1.1 s more, and up to four copies.

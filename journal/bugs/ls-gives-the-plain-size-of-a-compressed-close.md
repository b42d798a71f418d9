# `sheaf ls` gave the plain size of a compressed close

**Found by.** A tester of the commands.

**Showed.** `STORED` was 67 MB for a file, written through MPI-IO, that took 43 kB.

**Cause.** Only a collective save reported its shrinkage. A close has a report of its own.

**Fix.** A close works that out in the same way, from the segments that its draft did not have at the open.

**Test.** `stored/ls_gives_the_plain_size_of_a_compressed_close`.

**Cost.** The close of a compressed file reads its manifest once more.

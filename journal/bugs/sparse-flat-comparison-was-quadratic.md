# Comparing a sparse flat file of tiny pieces took thousands of reads for each

**Showed.** A flat file held 30,000 pieces of 4 bytes, 1 MiB apart. After `touch` the next save had no outcome in 90 s. `sheaf verify` and `sheaf rm --after` crawled too.

**Found by.** A tester of the core. The comparison itself came with earlier fixes.

**Cause.** It asked the checkpoint for each isolated piece in turn. Each such read fetched all the pieces that share its checksum, up to 65,536, one by one.

**Fix.** The declared bytes are read a window at a time, of a stripe or 65,536 pieces. The file is then compared with that window, and with zeros in between.

**Test.** `folder/sparse_flat_file_of_tiny_pieces_holds_up_a_save`, which counts the reads.

**Cost.** One more stripe of memory while comparing, and one more copy of its bytes.

# Many open stored files passed the memory limit once they were read

**Showed.** Eight ranks read 1 KB from each of 400 open files, and took 244 MB of the 160 that they may.

**Found by.** A tester of the clients.

**Cause.** Each open file kept its own manifest, indexes and blocks until the close, and in a folder its descriptors. No budget counted them.

**Fix.** A process keeps the readers that it has used last: about 1 MB of them, and four at least. Another is opened again when it is needed.

**Test.** `stored/many_open_files_exceed_the_memory_limit`.

**Cost.** A rank that reads more files than that by turns, which is 4 to 31, fetches a manifest and indexes at each turn.
On a busy machine, 8,000 tiny reads by turns from 40 files took 2 to 9 s, and before 0.1 to 0.2 s.

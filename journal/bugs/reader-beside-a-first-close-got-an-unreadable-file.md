# A reader beside a first close got an unreadable file

**Showed.** `MPI_File_open` succeeded, one rank's read failed, and the others waited for it in a collective read.

**Found by.** A tester, which was a language model.

**Cause.** MPI's own `open` passed through the guard, which spoilt the descriptor of one rank.

**Fix.** Within MPI's open the judge only notes its verdict. If any rank has a refusal, all close the file, and the open fails.

**Test.** `paths/reader_beside_a_first_close_gets_an_unreadable_file`.

**Cost.** One more reduction for each open that MPI makes of the program's own path.

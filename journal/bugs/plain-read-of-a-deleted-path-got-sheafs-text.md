# A plain read of a deleted path got Sheaf's own text

**Showed.** After `MPI_File_delete` and a crash, `fopen` and `fread` of the path succeeded.

**Found by.** A tester, which was a language model.

**Cause.** The file that stood in for the missing one held a signpost's text.

**Fix.** What stands in has no bytes, and cannot be read. The rank prints the refusal.

**Test.** `stored/plain_read_of_a_deleted_path_gets_sheafs_text`.

**Cost.** None.

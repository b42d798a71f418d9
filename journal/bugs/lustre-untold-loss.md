# On Lustre, another process could take the error for a lost write

**Showed.** On a model of Lustre, a save of either format gave `SHEAF_OK` and could not be read, when no call of the job was told of a lost write.

**Found by.** The outside review.

**Cause.** Lustre tells only the first descriptor on the machine that asks. Sheaf's guards bind neither a forked child nor a process in another network namespace.

**Fix.** On Lustre a sync reads back what its descriptor has written, and compares checksums. Pages that could not be written have been dropped, so the loss shows whoever was told.
That includes small files. They were left out at first, and a lost description gave `SHEAF_OK` and then `SHEAF_CORRUPT`.

**Test.** `lustre_tells_another_process_of_a_lost_write` and `lustre_loses_a_description_untold`. Real Lustre was not tried.

**Cost.** On Lustre only, every byte is read once more, usually from the page cache, through one more buffer of a stripe. Not measured.

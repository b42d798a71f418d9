# The guard against going back took any higher number for a descendant

**Showed.** A job saved 30, and the file went back to 20. Its partial save of 40 then inherited another state, if it had read some bytes of 10 meanwhile, or if another job had saved 35.

**Found by.** A tester, which was a language model.

**Cause.** The guard compared numbers, and a read of an older checkpoint replaced what it knew.

**Fix.** [Descent is now proved by identity](../descent.md), for the library and for MPI-IO, and a read of an older checkpoint allows going back to only that one.
A first fix was taken out again. It demanded that another job's base descend from the known checkpoint, by `File::may_descend_from`, and let a read by number allow only that one checkpoint.
Both scripts held. But a tester showed that it refused two right programs, and that it still passed a number that had been used again and had expired. The simulator did not excuse its refusals in 19 of 12,000 seeds, which were not traced.

**Test.** `folder/partial_save_after_going_back_passes_its_guard`, `folder/partial_save_passes_its_guard_once_its_number_is_used_again`, `servers/job_that_outlives_a_restore_of_higher_numbers_mixes_two_runs` and `stored/mpiio_guard_passes_after_one_save_of_a_successor`.
The two scripts `folder/partial_save_is_refused_after_*` have the right programs that the first fix refused.

**Cost.** An optional field of about 15 bytes in each checkpoint, and 13 more in the newest for each other process that has saved the file, up to 1,024. So a record on servers holds some 7% fewer checkpoints, by their usual size. Beyond those processes a partial save is refused, although the file may not have gone back.

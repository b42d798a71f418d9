# The guard against going back took any higher number for a descendant

**Showed.** A job saved 30, and the file went back to 20. Its partial save of 40 then inherited another state, if it had read some bytes of 10 meanwhile, or if another job had saved 35.

**Found by.** A tester, which was a language model.

**Cause.** The guard compared numbers, and a read of an older checkpoint replaced what it knew.

**Fix.** A base that is another job's must descend from the known checkpoint, by the file's record. A read of an older one by its number allows only that one as a base.

**Test.** `folder/partial_save_after_going_back_passes_its_guard`, and `servers/job_that_outlives_a_restore_of_higher_numbers_mixes_two_runs`.

**Cost.** One look at the file's record, in a partial save that follows another job's.

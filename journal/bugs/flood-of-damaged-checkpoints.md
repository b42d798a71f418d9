# A file's record could take 228 MB to decode

**Showed.** With `SHEAF_FUZZ_TIMES=20`, 9 of 30,000 inputs of the fuzz target `floods` passed its 200 MB. The sender needs the cluster's key.

**Found by.** The fuzzer.

**Cause.** The list of damaged checkpoints was the only one in that record without a limit.

**Fix.** It has the limit of the list of whole ones.

**Test.** `a_flood_of_damaged_checkpoints_is_not_decoded`, in `crates/core/src/records.rs`.

**Cost.** None.

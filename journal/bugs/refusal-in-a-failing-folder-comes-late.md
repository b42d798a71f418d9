# A refusal in a folder that fails now and then comes late

**Showed.** Rank 0's node had calls to the file system fail for over a minute. A partial save was refused after 60.3 s, where row 133 allows 60.

**Found by.** The simulator, in `segments`.

**Cause.** The save tried for at most 47 s, and recording its outcome then met the same failures until they ended. Whether an earlier build has this bug was not shown.

**Not fixed yet.** A save that cannot have committed must end in time without that record.

**Test.** Seed 444 of `segments`, in `testing/sim/tests/common/known.rs`.

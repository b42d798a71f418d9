# Rot in bytes that nobody asked for sent a resume back

**Showed.** One bad byte in a small array that the job did not load gave it the checkpoint before.

**Found by.** A tester, which was a language model.

**Cause.** Reads fetch the gaps between the bytes that they need, and check those too: a sheet does, a span of one entry does, and so does a scattered read. The open also failed for any missing file, needed or not.

**Fix.** Each such read that meets damage is made again without its gaps. A job's load no longer looks for files that it does not read.

**Test.** `folder/rot_in_an_array_that_nobody_loads_sends_a_resume_back`, and `damage_counts_only_in_the_bytes_that_a_job_asks_for` in `e2e/resuming.rs`.

**Cost.** Nothing while all is whole. A read that meets damage reads that place twice.

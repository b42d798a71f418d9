# Names under the number zero stopped a job without a name

**Showed.** A record or a lock named `0000000000000000` beside a file failed its opens for reading, in a job without a name service.

**Found by.** A reading of [the fix for planted names](paths-followed-planted-names.md).

**Cause.** Such a job's number is zero, and it looked for a record and a lock of its own, which it never makes.

**Fix.** It does not look.

**Test.** `paths/names_under_zero_stop_a_job_without_a_name`.

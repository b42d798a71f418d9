# A crafted description aborted the job

**Showed.** `SHEAF_FROM` named a folder whose description gave a sparse manifest of 64 GiB. The rank aborted.

**Found by.** The outside review.

**Cause.** The manifest was read into a vector that grew without a check.

**Fix.** Its whole length is asked for at once, and a refusal is `SHEAF_NO_MEMORY`. A run of 8 MiB of zeros, which no list has, is
`SHEAF_CORRUPT`. There is no fixed limit, since an honest manifest has none.

**Test.** `interfaces/crafted_description_aborts_the_job`.

**Cost.** None.

# A date past the year 9999 crashed `sheaf ls`

**Showed.** A checkpoint was saved under a wrong clock, and `ls` panicked.

**Found by.** The review.

**Cause.** The stored date was converted and printed unchecked, as it was in `top`. `mount` converted it too.

**Fix.** All three take such a date for the end of 9999.

**Test.** `interfaces/far_date_crashes_ls`.

**Cost.** None.

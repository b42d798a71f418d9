# Syncs in a folder took quadratic space

**Showed.** A file of 100 KB, written with a sync after every 100 bytes, held 55 MB until its close.

**Found by.** The outside review.

**Cause.** Each sync stores a manifest of all the segments so far, and none that a member had written was freed.

**Fix.** A revision's manifest is freed when the next replaces it, as that of a collective save already was.

**Test.** `stored/syncs_take_quadratic_space`, in `testing/regressions`.

**Cost.** One more read and one removal for each sync, in the background.

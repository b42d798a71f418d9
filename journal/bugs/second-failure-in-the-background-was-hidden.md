# A second failure in the background was never returned

**Showed.** Two saves failed in turn, and only the first was reported.

**Found by.** A tester, which was a language model.

**Cause.** The call that reports an unheard failure returned before it had looked at the last save.

**Fix.** Unheard failures wait in a queue, one for each status, and each begin returns the oldest.

**Test.** `interfaces/fortran_begin_hides_a_second_failure`.

**Cost.** None.

# A recovery took a damaged copy for the newest

**Showed.** The catalog was lost, and every server's copy was [behind its mark](damaged-copy-passed-for-a-torn-one.md). `sheaf recover` succeeded with an older state, and gave no warning.

**Found by.** A tester, by reading.

**Cause.** A recovery refused only if every copy was empty. What was left of a damaged one, or of one that lacked a file, counted as a copy.

**Fix.** It refuses unless some server has a whole copy. If one has, but more are lost than parity covers, it warns, since that one may have missed changes.

**Test.** `servers/recovery_takes_a_damaged_copy_for_the_newest`. `servers/damaged_copy_passes_for_a_torn_one` now follows the guide after the refusal.

**Cost.** Going back to the older state takes [a step by hand](../../docs/deploy.md).

# `sheaf up` that is killed while it formats never starts again

**Shows.** If `sheaf up` is killed while it formats a replacement for a lost catalog, each later one fails until you remove the catalog's folders.

**Found by.** A tester.

**Cause.** A half-made folder without a stamp counts as one that is left.

**Open.** No fix has been tried, for lack of time.

**Test.** `servers/up_that_is_killed_while_it_formats_never_starts_again`, expected to fail.

# An independent write fails while the catalog is away (open)

**Showed.** All servers were up, and the catalog was away for 40 s or more. An independent write to a stored file failed for lack of servers, though promise 24 has it wait. The close then failed, and committed nothing.

**Found by.** A tester, who attacked [a fix of fences](restored-catalog-permitted-a-fenced-write.md). f2a3dec has it too.

**Cause.** From reading: servers without the catalog answer `OutOfTouch`. `DraftAccess::retrying` counts that against them, and never watches the catalog.

**Fix.** Not tried, for lack of time. That time should not count, as it does not in a collective call.

**Test.** `stored/catalog_that_is_away_fails_an_independent_write`, which is expected to fail.

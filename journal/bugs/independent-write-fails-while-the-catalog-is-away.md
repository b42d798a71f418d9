# An independent write failed while the catalog was away

**Showed.** All servers were up, and the catalog was away for 40 s or more. An independent write to a stored file failed for lack of servers, though promise 24 has it wait. The close then failed, and committed nothing.

**Found by.** A tester, who attacked [a fix of fences](restored-catalog-permitted-a-fenced-write.md). f2a3dec has it too.

**Cause.** Servers without the catalog answer `OutOfTouch`. `DraftAccess::retrying` counted that against them, and never watched the catalog.

**Fix.** After a try in which a server has answered so, the rank waits until the catalog answers it, and that time does not count, as in a collective call.
Reads and seals need no catalog, a close watches it through its lease, and a folder has none.

**Test.** `stored/catalog_that_is_away_fails_an_independent_write`.

**Cost.** Each window that waits asks the catalog twice a second. If the catalog answers the rank but not the servers, or no server answers at all, the write still fails within its usual time.
`stored/servers_cut_off_from_the_catalog_fail_an_independent_write` shows the first. Its cut used to end just as that time ran out, and now lasts until the job has ended.

# A replaced server that returns takes stripes

**Shows.** A replaced server that starts again with its old cluster file takes stripes from a job that has that file too. Until they are repaired, one lost server makes those checkpoints unreadable. Keep the old host off.

**Found by.** A tester.

**Cause.** Nothing in the catalog says which folder or address has a server's number now.

**Open.** No fix has been tried, for lack of time. The catalog would have to record which folder has each number, and a server whose folder it has replaced would refuse to confirm.
That changes a stored format, and needs a rule by which a restored folder may take its number back while a returning one may not. Comparing addresses with the other servers' files
needs no format, but would also refuse a server that has only been moved.

**Test.** `servers/replaced_server_returns_with_its_old_file`, expected to fail.

# A replaced server that returned took stripes

**Showed.** A replaced server that started again with its old cluster file took stripes from a job that had that file too. Until they were repaired, one lost server made those checkpoints unreadable.

**Found by.** A tester.

**Cause.** Nothing told a server that another had taken its number.

**Fix.** Before it listens, and every second from then on, a server asks up to five others where their files have it (`crates/server/src/replaced.rs`). It ends if most of those that answer
name another address, and another process answers to its number there. So a server that has only been moved, or that has several addresses, is never refused.
Only `sheaf server` runs this check. The simulator, which never has two servers of one number, does not.

**Test.** `servers/replaced_server_returns_with_its_old_file`.

**Cost.** The new request `FindServer`, which an older build leaves unanswered, so the protocol's number stays. Each server keeps up to five more links. A start waits for up to a quarter of
`suspect_after` if most of those servers are silent, and as long again if they name an address that is. A replacement for a server that still runs cannot start until most servers have the new file.

**Still open.** While the new server is down or out of its reach, the old one looks like a server that has been moved, and takes stripes (`servers/replaced_server_returns_while_its_successor_is_down`, expected to fail).
One that was paused or cut off does so until its next check. To close both, the catalog would have to record which folder has each number. That changes a stored format, and needs a rule by which
a restored folder may take its number back while a returning one may not.

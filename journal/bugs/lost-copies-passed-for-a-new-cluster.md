# Servers without a copy of the catalog passed for a new cluster

**Showed.** With an empty catalog, and the servers' copies missing or written by an unreleased version, `sheaf recover` said that nothing was lacking. Within 15 s every object was deleted. An old catalog beside missing copies did the same to the newer objects.

**Found by.** The outside review.

**Cause.** A record with a right checksum that did not decode counted as the end of the file. An empty copy counted as that of a new server, whatever else was in its folder.

**Fix.** Such a record now keeps the server from starting. A server that starts with sealed objects and no copy says so. No new catalog is verified against it, and `sheaf recover` refuses if no server has a copy. If more servers are like it than parity covers, each sets its objects aside before it follows any catalog.

**Test.** `servers/unreadable_copies_pass_for_a_new_cluster`, `servers/old_catalog_beside_lost_copies_deletes_objects`, and two tests in `crates/server/tests/server/copy.rs`.

**Cost.** Two messages have a new field (protocol 16). A server with no copy lists its folder once more, and asks its peers once. If many copies are lost beside a sound catalog, space stays taken until the operator removes `aside.*`.

**Found later, by a review of the fix.** With the catalog lost and only the newer of the two files removed on every server, `sheaf recover` took the older copy, and 18 of 36 objects were deleted.
A missing file now counts as a lost copy, so they are set aside: `servers/older_file_of_a_copy_passes_for_the_newest`. Files that are replaced by older ones
on more servers than parity covers still cannot be told from new ones. That is beyond what is promised.

# A longer history passes for one that includes a shorter

**Showed.** A backup was tried out with a job that made 300 small saves. The real cluster then got its catalog's folder from that backup. Nothing was
refused, `sheaf recover` said that the catalog lacks nothing, and a restart got checkpoint 1 after 2 was saved. With one server's folder of three
instead, `sheaf recover` took that copy, with the same result. With one of six it refused, but called the backup the newest and the five real servers
the backup. The lost checkpoints were set aside.

**Found by.** A tester of the operator's tools.

**Cause.** `Head::includes` and `History::may_include` (crates/core/src/catalog_log.rs) take any position that is older than the nonces they remember
for their own. The drill is in a later generation and has made hundreds of changes more than the real cluster has since the backup. So `verify_by`
counts every real server as agreeing, and `Quorums::best_copy` finds nothing that the drill lacks.

**Fix.** The head and every copy remember where the last 64 generations ended (`crates/core/src/ancestry.rs`). A position in a generation that they never had, or past the end of
one, is a fork. Keeping more nonces would only move the limit. A fork that is older than those generations, or than the upgrade, is still judged by nonces alone.

**Test.** `servers/catalog_of_a_busy_drill_passes_for_the_real_one`.

**Cost.** About 8 bytes for each generation, in the head and in each record of a copy.

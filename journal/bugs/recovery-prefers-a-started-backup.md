# A recovery goes back to a backup that has once been started

**Showed.** One server of two lost its disk. The backup was started once to see that it was good, and that server got its folder from it. `sheaf
recover` succeeded, and a restart got checkpoint 1, although the other server answered and had 2 and 3. Those were set aside. Three servers with two
parity stripes did the same. Three and six with one parity stripe recovered the right copy.

**Found by.** A tester of the operator's tools.

**Cause.** Every cold start begins a generation, so the backup's is the latest. `may_be_durable` in `Quorums::best_copy`
(crates/core/src/quorum/mod.rs) allows for a holder that is empty or absent, but not for one whose disk was replaced by another history. Where a
change needs every server, the real changes then seem never to have been durable, and the latest generation wins. `rival_of` compares only within a
generation.

**Fix.** A generation that cannot have had a quorum does not outrank a server whose last change may have been durable on the disks that it has replaced (`Quorums::elders_of`).
If the two name different checkpoints, the recovery refuses and names both choices. Allowing for replaced disks in every count would also have refused on three
servers, where the right copy is found.

**Test.** `servers/recover_prefers_a_backup_that_was_tried_out`.

**Cost.** One more case in which the operator must choose.

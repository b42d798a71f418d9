# A job was declared lost while a server with an old disk awaited its vote

**Showed.** The catalog and two servers' disks went back, while two other servers of five were cut off for 45 s. Rank 0 waited for a quorum, as it must.
Maintenance then declared its job lost: "the coordinator was silent for 30s". No checkpoint was harmed.

**Found by.** The simulator, in `old-racks`.

**Cause.** One disk had gone back to an earlier start than the catalog, so its server [needed a vote](../one-server-for-each-number.md) for its number, and too few voters were in reach.
The quorum was therefore away for longer than a lease. That vote is new, and is the price of telling a folder from its copies.

Seed 358 has since become another run, so the rest was found by reading. A commit that the catalog has lost is made again. If a confirmer is out of service by then, the attempt stays open
and waits for a quorum, and nothing renewed its lease in that wait.

**Fix.** That step renews the lease. So does every wait for the servers' copies while an outcome is being recorded, every 2 s.

**Test.** `a_commit_whose_confirmer_awaits_a_vote_keeps_its_lease`, in `crates/catalog/src/ledger/outcomes.rs`.

**Cost.** One read of the catalog for each 2 s of such a wait.

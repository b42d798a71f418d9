# Lost hosts that returned stopped a restored cluster

**Showed.** All servers were lost, a backup was restored on other hosts by the guide, and jobs saved again. When the old hosts booted, every call gave
`THE CATALOG HAS BEEN LOST OR ROLLED BACK`. `sheaf recover` succeeded, and the old hosts stopped the catalog again. `docs/deploy.md` says that a replaced host has no say.

**Found by.** A tester of the fix for [old hosts that vouched for an old catalog](old-hosts-vouched-for-an-old-catalog.md), which names this as its cost.

**Cause.** `Ledger::dispute` in `crates/catalog/src/ledger/numbers.rs` lets any quorum with changes that the catalog lacks mark it as outdated. It spares only vacant numbers,
and the restored servers have taken those. So the catalog cannot record that the operator has given that history up.

**Fix.** A recovery that gives a number to a process at another address records the tenure that it ends (`Policy::abandoned`). A host that has the number in that tenure
disputes nothing, and ends when it hears from the others. The guide's restore needs no new step.

A catalog that old hosts have recovered by mistake has never heard of the real servers' tenures, so those still stop it. Recording addresses would not do: a later move may lead back to one.

A restore on hosts of the same names cannot be told from that mistake. There, a quorum of the lost hosts still stops the catalog until they are switched off.

**Test.** `servers/lost_hosts_that_return_stop_a_restored_cluster`.

**Cost.** Eight bytes in the catalog's head for each server that is restored on another host.

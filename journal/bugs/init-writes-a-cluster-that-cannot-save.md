# `sheaf init` writes a cluster that cannot save

**Showed.** `sheaf init --servers a,a,b,b --parity 2` succeeded, although a group needs three failure domains and these servers have two.

**Found by.** A check of the operator's tools with bad input.

**Promise.** Rows 149 and 158.

**Cause.** The parity was compared with the number of servers, and not of hosts.

**Fix.** `sheaf init` refuses, and says how many failure domains are needed.

**Test.** `interfaces/init_writes_a_cluster_that_cannot_save`.

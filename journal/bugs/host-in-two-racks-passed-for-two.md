# A host in two racks passes for two hosts

**Showed.** The entry for a host's second disk was copied from a host in another rack, and kept that rack. `sheaf status` showed full redundancy.
Without that one host, the checkpoint could not be read.

**Found by.** A tester of the fixes to the operator's tools.

**Cause.** `host_in_two_domains` (crates/core/src/cluster_typos.rs) finds a copied entry only while domains are named after hosts. With racks, as the
guide advises, every difference passes for intended.

**Fix.** A host's servers must share a domain in every cluster but one on a single machine. The exception for domains given by hand is gone.

**Test.** `servers/host_in_two_racks_passes_for_two_hosts`.

**Cost.** A site can no longer make each disk a domain on several hosts.

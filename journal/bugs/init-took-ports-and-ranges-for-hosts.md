# `sheaf init` takes ports and ranges for parts of a host's name

**Showed.** `--servers s0:7400,s1:7400,s2:7400` wrote `s0:7400:7400`, and `--servers 's[0-3,7,9]'` wrote `s[0-3:7400`, `7:7400` and `9]:7400`.
Both succeeded.

**Found by.** A tester of the fixes to the operator's tools.

**Cause.** `is_address` (crates/core/src/cluster_typos.rs) allows the colons and brackets of IPv6 anywhere in any host.

**Fix.** A host is a name without colons or brackets, or else an IPv6 address.

**Test.** `interfaces/init_takes_ports_and_ranges_for_hosts`.

**Cost.** None.

# etcd does not start at an IPv6 address without brackets

**Showed.** `sheaf init --catalog ::1,::1,::1` wrote `::1:7400`. A member then ended with etcd's usage text.

**Found by.** A tester of the operator's tools.

**Promise.** Rows 158 and 159.

**Cause.** `init::Args::describe` adds no brackets, and `cluster_typos::is_address` accepts that. The address goes into etcd's URLs as it is.

**Fix.** `sheaf init` adds the brackets. A file that is written by hand still needs them for etcd's members.

**Test.** `interfaces/etcd_does_not_start_at_a_bare_ipv6_address`.

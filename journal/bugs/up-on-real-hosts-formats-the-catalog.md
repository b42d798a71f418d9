# `sheaf up` on the hosts of a real cluster formats a sound catalog

**Showed.** Three hosts each had an etcd member, and all were stopped. `sheaf up` on each moved that member's folder aside and formatted an empty one. The cluster then needed `sheaf recover`.

**Found by.** A tester of the operator's tools.

**Promise.** Rows 151 and 163.

**Cause.** `LocalCluster::replace_lost_catalog` counts a member whose folder is on another host as lost. Nothing refuses a cluster file that is not for one machine.

**Fix.** `sheaf up` refuses to format a catalog if the address of any member is not this machine's.
At first it tried a bind to tell. With `ip_nonlocal_bind=1` any bind succeeds, and the folder was still moved. It now looks at the machine's interfaces.

**Test.** `servers/up_on_real_hosts_formats_the_catalog`.

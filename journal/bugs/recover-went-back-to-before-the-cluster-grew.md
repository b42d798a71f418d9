# `sheaf recover` went back to before the cluster grew

**Showed.** Three of four servers were given up, six were added, and a save succeeded. The catalog was lost, and the three returned. `sheaf recover` took their copy, and
the save was gone, though set aside. So it was if the three had become one rack, and that rack started from old disks, which parity covers.

**Found by.** A tester, in [the fix for restored backups](recover-preferred-one-newer-server-to-a-backup.md). No release has it.

**Cause.** That fix counted the servers with a newer copy only in the old copy's list of servers. They were too few there, and a quorum in their own.

**Fix.** They must be too few in the newest list too. Otherwise the newest copy is taken if parity covers the servers with the old one. If it does not, no copy shows
whether those were restored or only away, so the command refuses and names both choices for `--without`.

**Test.** `servers/recover_goes_back_to_before_the_cluster_grew`.

**Cost.** Restoring a backup after the cluster has grown much, as from two servers to three or from four to eight, takes `--without` for the added servers.

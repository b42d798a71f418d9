# A catalog that had outlived its folder wiped a restored backup

**Showed.** A running cluster's folder was deleted, and a backup was moved into its place. After `sheaf up`, its servers deleted all their objects.

**Found by.** A tester of the operator's commands.

**Cause.** The servers ended with their folders, but the catalog went on from its deleted files. The restored servers followed it.

**Fix.** A member of either kind ends when its stamp has been removed or replaced. Servers that meet a newer catalog all the same [set their objects aside](restored-servers-deleted-their-backup.md).

**Test.** `servers/restored_backup_is_wiped_by_a_leftover_catalog`.

**Cost.** A member looks at its stamp four times in each `suspect_after`. Moving a running member's folder now ends it.

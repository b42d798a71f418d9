# One flipped bit in one etcd member was believed

**Showed.** With one bit of a file's size flipped in one member's database, up to 8 of 20 exports gave a wrong image, and up to 5 of 6 servers copied the record over their good one.

**Found by.** The outside review.

**Cause.** etcd's database has no checksums, and neither had the records.

**Fix.** Each record is stored with a CRC-32C over its key and its value, and keeps it in the servers' copies. Every answer is checked before anything uses it. The etcd client asks the next member if an answer is damaged. If all are, calls say to run `sheaf recover`, which now reads every record and replaces a damaged catalog.

**Test.** `servers/flipped_bit_in_etcd_is_believed`; `a_damaged_record_is_never_believed_and_a_recovery_replaces_it`; every flipped bit, in `format/src/checked.rs`.

**Cost.** A new stored kind, `Y`, of 7 bytes a record. Earlier builds cannot read it. Their records get checksums [in the upgrade](old-catalog-was-used-before-its-upgrade.md). The time for the checksums was not measured.

**Reviewed.** A cluster that the earlier build had stored was upgraded, changed, restarted and recovered, with both kinds of catalog, and was never called outdated without cause.
Bits were also flipped beside the value. One [hid a file](flipped-key-in-etcd-hid-a-file.md), which is mended. Others [split the members](flipped-version-in-etcd-splits-the-members.md), which is open in part.

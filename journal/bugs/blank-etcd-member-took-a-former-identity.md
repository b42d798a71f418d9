# A blank etcd member took a former identity, and the catalog stayed down

**Found by.** A tester, of the fix for [two members](two-etcd-members-never-started.md).

**Showed.** With one member dead, the one that had discarded its disk ended at once: etcd said that it had been removed. Its partner waited for ever.

**Cause.** The blank etcd asks its partner who it is. A partner that is still replaying its log answers with a past membership.

**Fix.** The blank member waits a second before each try. If etcd then finds its identity removed, the member forgets that identity and tries again.

**Test.** `outages/etcd_member_takes_its_former_identity`. It is a race, which the tester hit in about one such start in three.

**Cost.** Such a start takes a second longer.

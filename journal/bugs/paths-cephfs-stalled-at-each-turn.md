# Ranks that each opened a file by themselves stalled on CephFS

**How it showed.** In CI, on a loaded machine, a job of `test_several_handles_on_one_file` had not ended after 300 s
on CephFS. It was slow, and did not hang. A developer traced it: of 130 s, about 100 were waits of up to 5 s each.

**Cause.** CephFS's server answers a change before that is in its journal, and another node's question may then wait for
the journal's next tick. The lock's holder synced only the hidden directory. That left three kinds of wait:
the first open of a record that another node had just renamed, which was the most frequent; a lookup after a draft was
linked or removed; and one after the two directories were removed.

**Fix.** On FUSE only, the record is synced after its rename, through a descriptor from before. A sync before the rename does not help.
The directory of drafts is synced like the hidden one, and the parents are synced when the two are made or removed.
No promise rests on these syncs, and their errors are ignored. The job now takes about 40 s. A few waits remain.

**Test.** That test, unchanged, in `make test-paths-ceph`. Without the fix it fails only under load:
a wait depends on where the journal's clock stands, so no test shows one every time.

**Cost.** On FUSE, a few more syncs, one more thread and up to two more descriptors for each turn at the lock.

# etcd at its quota stopped the cluster for good

**Showed.** Small saves of a file with a large `keep` filled etcd, which had 1/256 of its quota for the test. The save hung, and reads and `sheaf rm` failed, also after a restart.

**Found by.** A tester of long runs.

**Cause.** Each commit writes its file's whole record, and etcd dropped the old ones only every five minutes. Nothing cleared its alarm.

**Fix.** Each member compacts once its database has doubled, and grown by 16 MiB. On an alarm it also shrinks the database, and takes the alarm back (`crates/catalog/src/etcd/compaction.rs`).

**Still open.** etcd's logs keep the last 10,000 changes, whatever their size: `servers/etcd_never_gives_back_the_room_of_old_records`.

**Test.** `servers/etcd_at_its_quota_stops_the_cluster_for_good`.

**Cost.** Each member asks its own etcd for its size twice a second.

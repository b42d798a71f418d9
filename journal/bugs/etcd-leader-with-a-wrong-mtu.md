# An etcd leader that lost large packets stopped every call

**Showed.** While the leader's link dropped packets of over 1,400 bytes, no call had an outcome. Nothing was lost.

**Found by.** A tester of servers.

**Cause.** etcd sends heartbeats and entries on separate streams. The heartbeats arrived, so the leader stayed, and no entry was committed.
Its supervisor asked only whether there was a leader.

**Fix.** If a leader commits nothing for 8 s although it is asked to, its supervisor pauses it for 4 s, in which the others elect another.
etcd's own handover needs the entries to arrive, and ending the process would make its member discard its data.

**Test.** `outages/etcd_leader_that_loses_large_packets_stops_all_calls`.

**Cost.** Calls wait about 10 s for that. Each member asks its etcd for its status twice as often. Disks that stall both followers for 8 s cause a needless election.
So does a follower that catches up over a slow link while the other is dead.

# A restarted etcd member that the others answer slowly never rejoins (open)

**Showed.** With 450 ms each way to the other two, a restarted member was still out after 90 s, and logged that they had no quorum. Jobs went on saving.
Two recorded checks on an overloaded machine also had a member out for over 150 s.

**Found by.** A tester of the cluster under faults.

**Cause.** Each try opens a new connection, and has a fixed time for that and all its calls: 2 s in `until_quorum`, and 3 s in `rejoin`.

**Fix.** None yet, for lack of time. The tries could keep their connection, or their limits could grow.

**Test.** `servers/slow_etcd_member_never_rejoins`, which is expected to fail.

**Cost.** None, since no fix is in place.

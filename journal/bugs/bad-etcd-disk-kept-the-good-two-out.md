# A damaged etcd member kept the two healthy ones from starting

**Showed.** After a power cut, one member's etcd exited at each start and its unit restarted it. There was no catalog for 90 s, and one within 13 s once that member stayed down.

**Found by.** The outside review.

**Cause.** The two members that start from their disks were chosen by their logs alone, so the bad one was chosen every time.

**Fix.** A member notes in its folder that etcd has ended with an error, and tries a write before it waits. A pair without such a member comes first. The bad member then joins with an empty database.

**Test.** `servers/bad_etcd_disk_keeps_the_good_two_out`; `a_faulty_member_starts_only_if_no_other_pair_can`.

**Cost.** One small synced write at each start, and a new field in what waiting members tell each other (protocol 16). If one of the other two disks is old, passing over the faulty one may cost a recovery, as its absence would.

# Two of three etcd members never started

**Found by.** The outside review.

**Showed.** After a power cut, member 1 booted late, and member 2 died before it was back. With two members and all servers up, no job could join.

**Cause.** Only two disks of one incarnation could start, and member 1's was of an earlier one.

**Fix.** If no such pair is present, the member with the later log starts the new incarnation. The other discards its disk, and starts blank under the identity that the first knows it by.
Two of three still consent, and no log is cut, as `--force-new-cluster` would. If the wrong disk is chosen, which takes an old one, the servers ask for a recovery.

**Test.** `outages/two_etcd_members_never_start`; `of_two_disks_from_different_incarnations_only_the_later_is_kept`. `disks_whose_histories_have_forked_never_start_together` now expects
one history from those two, where it expected them to wait.

**Cost.** A new field in the invitation (protocol 16). If that start fails after the disk was discarded, the two wait for the third, as before.

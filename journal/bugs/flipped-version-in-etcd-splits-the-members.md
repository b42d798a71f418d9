# A flipped bit beside a record split etcd's members

**Found by.** A review of the fix for [flipped bits](flipped-bit-in-etcd-was-believed.md).

**Showed.** One bit was flipped in one member's database, in the version of a file's record. Saves then hung, or most reads were refused, also after `sheaf recover`.
Spoiling the key of the head, or those of the log, did the same. No wrong or older image was seen.

**Cause.** Each member judges a swap's conditions by its own database. The damaged one applies swaps that the others refuse, or the reverse. From then on its versions
differ for good, while each of its records has a right checksum and its tally adds up.

**Fix.** When the catalog starts from its disks, the members' versions of all files and runs are compared, before any swap on a file. If they differ, `sheaf recover` rewrites every record.

**The head's own version or key** cannot be mended so, since a recovery is made of swaps that expect the head. Writing the head again was tried, and failed one run in four:
a member may split as it replays its log. Now each member compares its head's version with the others' every second. If they agree and it differs, twice with the same answers, it discards its disk and rejoins.
Until a new incarnation is verified, no process swaps while the members' heads differ, so no server copies the damaged one's history (`catalog/agreement.rs`).
A member whose head rots while it runs is found out only when no change comes between the two looks. The servers could have copied its history by then.

**A further attempt did not end it.** Members now also count as differing if their heads have one version and two sound values, and a caller compares them before it calls the catalog outdated.
Both causes were found by reading. The head's script still failed in 1 run of 30, and that run was not traced.
The script that ends in `_for_good` then failed once in the gate. Its save succeeded, and a second after the member was replaced, a server had a change that the catalog lacked.
So every export was refused. That fits the cause above, but it did not repeat in 17 runs, nor show in 18 on 03348361.

**What ended it.** Every read still went by one member. A swap that was built on the rotten head held on that member alone, and a server that read from it copied the change.
The sound members then lacked a change that a server had, which is what a lost catalog looks like. The comparison at a start did not prevent that if the rotten member was the last to listen.
Now a client believes a new head only once another member has given the same for that revision (`EtcdClient::is_disputed`). If it is contradicted, the client reads from the next member.
The members' records are also compared only if their heads have the same value, and not just the same version.

**What remains.** A process that reaches only one member goes by that one. Rot in the version or key of a file's record, while the cluster is down, still asks for `sheaf recover`.

**Test.** `servers/flipped_version_in_etcd_splits_the_members`, `servers/flipped_version_of_the_head_splits_the_members`, and `servers/head_that_rots_in_a_running_member_loses_the_catalog`, which holds off the replacement.
`servers/process_that_reaches_only_a_rotten_member_is_told_of_a_loss`: `EtcdCall::read` counted one member's three damaged answers as those of three members. It now counts distinct members,
and passes a damaged answer on only if all have given one, or a majority has and the rest do not answer. Otherwise the catalog counts as unreachable.
`servers/rot_in_one_members_record_asks_for_a_recovery` is expected to fail, for rot while the cluster is down. A majority in `find_lost_record` would not do: the odd member
would stay, and judge swaps by its rotten version. `until_astray` must compare all records and replace that member, and the verification must wait for that.

**Cost.** The comparison after a cold start also reads the runs. Each member makes three reads a second. After a cold start, a process's first swap waits 2 s for a member that is silent.
Two members whose heads differ give no answer until the third is up. A read that finds a new head takes a second round trip, without a sync.
A process keeps connections to two members. One that is cut off from two waits a second in every twenty.

# A flipped bit beside a record splits etcd's members (open in part)

**Found by.** A review of the fix for [flipped bits](flipped-bit-in-etcd-was-believed.md).

**Showed.** One bit was flipped in one member's database, in the version of a file's record. Saves then hung, or most reads were refused, also after `sheaf recover`.
Spoiling the key of the head, or those of the log, did the same. No wrong or older image was seen.

**Cause.** Each member judges a swap's conditions by its own database. The damaged one applies swaps that the others refuse, or the reverse. From then on its versions
differ for good, while each of its records has a right checksum and its tally adds up.

**Fix.** When the catalog starts from its disks, the members' versions of all files and runs are compared, before any swap on a file. If they differ, `sheaf recover` rewrites every record.

**Open.** Damage to the head's own version or key, and a version that rots while its member runs. A recovery is made of swaps that expect the head, so it mends only one side.
The member would have to find that it differs from both others, and discard its disk. There was no time for that. Starting it with an empty folder does the same by hand.
One fix was tried and undone. Before its first swap, each process compared the members' heads, and wrote the same value again if only the versions differed. The script still failed
in one run of four, and the cause was not found. A member may already split as it replays its log, before any process can look.

**Test.** `servers/flipped_version_in_etcd_splits_the_members`. `servers/flipped_version_of_the_head_splits_the_members` is expected to fail.

**Cost.** The comparison after a cold start also reads the runs. Not measured.

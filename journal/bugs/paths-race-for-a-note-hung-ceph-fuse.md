# Ranks that synced at once hung ceph-fuse

**Showed.** On CephFS, a rank of `test_what_was_synced_stays_in_sight_until_the_user_removes_it` waited for ever in a lookup, and could not be killed.
Four ranks on four clients, which each open one file alone and sync it after a barrier, hung at the first try. ceph-fuse's log named `DRAFT.synced`.

**Found by.** `make test-paths-ceph`, once in five runs.

**Cause.** [ceph-fuse never answers a lookup of the destination of a rename that has lost its source](lost-race-hung-ceph-fuse.md). The leader of each handle
renamed the note `.unsynced` to `.synced`, and a loser looked that name up to see who had won. Another job's commit could take a note away in the same manner.
Two exports that overtook a third had the same fault: the loser removed the directory onto which it had tried to rename the turn.

**Fix.** Each try to rename a note has a random tag in its destination, and such a note is found only by a listing. An export uses the name of its trash only after a success.

**Test.** `paths/race_for_a_note_hangs_ceph_fuse` and `interfaces/race_to_overtake_an_export_hangs_ceph_fuse`.

**Cost.** One or two listings of the file's hidden directory at a handle's first sync, and up to five at a close. On a loaded CephFS that was lost in the noise. Notes without a tag are still understood.
An earlier build does not see those with a tag, and so neither names nor removes their drafts.

[Other renames](lost-race-hung-ceph-fuse.md#what-remains) can still meet this bug of ceph-fuse.

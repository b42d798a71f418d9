# Old hosts voted the real servers into an old catalog

**Showed.** The catalog was put back from before a move, and the old hosts booted first and vouched for it. They were then sent the present cluster file.
The real servers booted in turn, and each set three saves aside. `sheaf recover` found nothing lacking, and a restart got checkpoint 1 of 4 with success.

**Found by.** A tester of the fix for [old hosts that vouched for an old catalog](old-hosts-vouched-for-an-old-catalog.md).

**Cause.** `hold_vote` in `crates/server/src/number.rs` accepts a granted vote although `has_lost_changes` is true. The old hosts are the holders in that catalog, and `cast_ballot`
goes by their latest file, so they vote for each real server at once. That one follows the old catalog before the next has booted, so no quorum is ever left to dispute it.

**Fix.** A server that has changes which the catalog lacks counts no ballot of a host that, by its own copy, the number has left. So it waits until a quorum can dispute the catalog.
Old disks at the very same addresses need [another rule](real-disks-yielded-to-old-ones.md).

**Cost.** A server that was away with a lost change while most others moved may need an empty folder.

**Test.** `servers/old_hosts_with_the_new_file_vote_the_real_ones_into_an_old_catalog`.

# A restart of all servers leaves no room for a save (open in part)

**Showed.** Ten servers with the room that the guide asks for restarted together before they had synced a save. They were back within a second, and the save got `SHEAF_NO_SPACE`. With up to five restarting, it succeeded.

**Promise.** Row 135.

**Found by.** A tester of the core.

**Cause.** A rebuild that failed did not count as revoked, so what it had written kept its room while its cell was saved again.

**Fix.** The save's clean-up frees that too (`rebuild_failed` in `coordinator/src/dispatch/mod.rs`). The script then held in 9 runs of 10, and before in 1 of 23.

**Open.** The other run still got `SHEAF_NO_SPACE`, and its cause was not found. A guess: rebuilds that succeed, in a cell that is then saved again, also keep their room.

**A sure set-up.** With no server synced, slower disks did not make it sure: it showed in 3 of 13 runs, at 1 to 2.5 MB/s. In the one log that was read, the refusal came in the middle of the second writing, 38 s after the restart.
That race is not pinned. But with eight of ten servers synced it showed in 3 runs of 3, and the script now does that.

The cause there is plain, and the logs of `two_short_outages_in_turn_leave_no_room` and `one_rolling_restart_leaves_no_room` end in the same way, with nine disks full. A cell that is saved again keeps its old segments until the new ones are whole,
so the disks need room for two copies of the save. To free them first, `MakeDurable` must first give them up for good. Otherwise a round that follows a failed second writing could confirm and commit objects that are being deleted.

**Test.** `servers/restart_of_all_servers_leaves_no_room_for_a_save`, which is expected to fail, as are those two.

# A restart of all servers leaves no room for a save (open in part)

**Showed.** Ten servers with the room that the guide asks for restarted together before they had synced a save. They were back within a second, and the save got `SHEAF_NO_SPACE`. With up to five restarting, it succeeded.

**Promise.** Row 135.

**Found by.** A tester of the core.

**Cause.** A rebuild that failed did not count as revoked, so what it had written kept its room while its cell was saved again.

**Fix.** The save's clean-up frees that too (`rebuild_failed` in `coordinator/src/dispatch/mod.rs`). The script then held in 9 runs of 10, and before in 1 of 23.

**Open.** The other run still got `SHEAF_NO_SPACE`, and its cause was not found. A guess: rebuilds that succeed, in a cell that is then saved again, also keep their room.

**Test.** `servers/restart_of_all_servers_leaves_no_room_for_a_save`.

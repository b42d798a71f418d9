# A restart of all servers leaves no room for a save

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

**Later, it failed only sometimes.** The script killed the two unsynced servers first. If the save noticed that before the others had ended, it still had a quorum, and began to do without the two.
Otherwise it only waited, and held. Once the script waited for that rebuild to begin, the bug showed in 8 runs of 8.

**Its cause.** A rebuild was given up only once the returned servers had sealed their parts, and a server that was killed first reads them all again. The disks were full within 6 s, long before that.
And if the rebuild failed at once, because all servers were down, its cells were saved again with no regard to anyone's return.

**Its fix.** If more servers have been out than parity covers, the rebuild, or the saving again that follows it, is given up as soon as the holders are back and have not refused (`coordinator/src/late_seal/returns.rs`).
That is done once for each server, as before. With fewer out, the guide's room covers the rebuild, and it still races the seal.

| change | runs that held |
| --- | --- |
| none | 0 of 8 |
| give up the rebuild | 12 of 16, and neither of the two with 0.8 s or more between the servers' starts |
| give up the saving again too | 10 of 10, with up to 1.5 s between the starts |
| count servers that go out during the rebuild too | 8 of 8, with 0.5 s between the first two kills |

**Cost.** If a returned server refuses its parts only after reading for a while, the rebuild starts again from nothing.

**Test.** `servers/restart_of_all_servers_leaves_no_room_for_a_save`, which must hold.

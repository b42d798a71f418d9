# Full servers do not follow a recovered catalog

**Showed.** Another program had filled every server's disk to the last block, and the catalog was lost. After `sheaf recover`, a job restarted only once there was room.

**Found by.** A tester.

**Promise.** Row 29.

**Cause.** Before it follows a recovered catalog, a server sets its own copy aside, in a new file. Nothing had kept room for that.

**Fix.** If that finds no room, the server cuts in half the one of its two files for the copy that it is about to overwrite anyway, and tries again. Each has room for two catalogs.
The file grows back once there is room.

**Not covered.** The other program may take the freed room first, and the copy may have grown past half of its file. The server then waits for room, as before, and its log says so.

**Test.** `servers/full_servers_do_not_follow_a_recovered_catalog`.

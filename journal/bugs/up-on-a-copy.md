# `sheaf up` on a backup ruined it

**Showed.** A stopped cluster's folder was copied, the original went on, and one of its servers died. `sheaf up` on the copy failed, but left
that one server running. It deleted the backup's objects, and the backup could no longer be read.

**Found by.** Reading the code.

**Cause.** The copy has the same key and addresses. Its server took the dead one's port, followed the original's catalog, and obeyed its reclaiming.

**Fix.** Before it starts anything, `sheaf up` asks who answers at the addresses of its dead processes. It refuses if one was started in another folder.
A server that is started by hand on a backup's folder is still taken for that server with an old disk, as a restore needs.

**Test.** `servers/starting_a_backup_beside_its_original_ruins_it`.

**Cost.** One probe for each dead process, all at once: up to 2 s if something silent has its port.

**Still open.** A tester of the fix found that silence is taken for absence. If all of the original's living processes are paused, the backup's catalog fails to start, but its one server stays
(`servers/starting_a_backup_beside_a_paused_original_ruins_it`). `sheaf up` could start nothing unless all the ports of its dead processes are free. There was no time to try that.

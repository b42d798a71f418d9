# `sheaf up` on a backup ruined it

**Showed.** A stopped cluster's folder was copied, the original went on, and one of its servers died. `sheaf up` on the copy failed, but left
that one server running. It deleted the backup's objects, and the backup could no longer be read.

**Found by.** Reading the code.

**Cause.** The copy has the same key and addresses. Its server took the dead one's port, followed the original's catalog, and obeyed its reclaiming.

**Fix.** Before it starts anything, `sheaf up` asks who answers at the addresses of its dead processes. It refuses if one was started in another folder.
A server that is started by hand on a backup's folder is still taken for that server with an old disk, as a restore needs.

A tester of that fix found that silence was taken for absence. With the original's living processes paused, the backup's catalog failed to start, but its one server stayed.
So `sheaf up` now also starts nothing while something else listens at the address of one of its dead processes (`require_free_ports`). That covers an original that was started by hand, too.

**Test.** `servers/starting_a_backup_beside_its_original_ruins_it` and `servers/starting_a_backup_beside_a_paused_original_ruins_it`.

**Cost.** One probe for each dead process, all at once: up to 2 s if something silent has its port, and 2 s more before a refusal.
A stranger on one port, or a process of this folder that was started by hand, now keeps all dead processes from starting, and not only that one.
The check is no lock: two copies that are started in the same instant can both pass it.

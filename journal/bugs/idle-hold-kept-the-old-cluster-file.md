# The hold on an idle open file kept the old list of servers

**Showed.** A file was open in the mount, and idle. After all servers had moved, its hold followed no repair, so a retired server was never drained.
After all had been given racks, a pause of the mount lost the hold for good, and the reader got `EIO`.

**Found by.** A tester of the core.

**Cause.** Only a failed read made the hold look at the cluster file again. By the old one, no server confirmed the catalog's answers.

**Fix.** The hold asks the catalog by the present file, both to follow a repair and to hold again.

**Test.** `servers/mounts_hold_keeps_a_retired_server_after_a_move`, `servers/paused_mount_loses_its_file_after_new_racks`.

**Cost.** Each open file looks at the cluster file every 4 s.

# A paused mount loses its file after the servers were given racks (open)

**Found by.** A tester of the core.

**Showed.** A file was open through the mount. Each server was given a `failure_domain`, and restarted. The mount was then paused until its hold had lapsed.
It logged "cannot hold ocean again yet: too few servers confirm" on a healthy cluster. After `sheaf rm`, the reader got `EIO`.

**Promise.** Row 156.

**Cause.** `keep_holding` in `coordinator/src/client/open_checkpoint.rs` takes each new hold with the list of servers that the old hold had, and never looks at
the cluster file. By that list every server is down. [A hold that follows no repair](mounts-hold-keeps-a-retired-server-after-a-move.md) is its twin.

**Test.** `servers/paused_mount_loses_its_file_after_new_racks`.

# The mount's hold keeps a retired server after a move (open)

**Found by.** A tester of the core.

**Showed.** A file was open through the mount, and idle. All servers were moved, and one was then retired. Its stripes were rebuilt elsewhere, but its
objects stayed until the file was closed. The guide has the operator wait for them to go.

**Promise.** Rows 160 and 156.

**Cause.** `has_readable_repair` in `coordinator/src/client/open_checkpoint.rs` reads the file's record with the hold's old list of servers, and only then
looks at the cluster file. Nothing is said about a file unless a server answers, so the read fails each time, and the hold never follows a repair.

**Test.** `servers/mounts_hold_keeps_a_retired_server_after_a_move`.

# A maintenance server with an old file never drained a retired server

**Showed.** A server was retired in every cluster file but the maintenance server's. `degraded_bytes` stayed above zero, and no log said why.

**Found by.** A tester of the operator's commands.

**Cause.** That server took its file for old only if it met a server that was unlisted or misidentified.

**Fix.** Every 10 s it asks the others for their lists. It steps aside if a quorum has agreed on another twice in a row. Once would also happen while a new file is being copied.

**Test.** `servers/maintenance_server_with_old_file_never_drains`.

**Cost.** One small request to each server every 10 s.

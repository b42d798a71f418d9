# A copy of one stopped server lost its checkpoints when it was put back

**Showed.** One server was stopped, copied and started again. The copy was later put back while the others ran, and what had expired on it was deleted.

**Found by.** The review. The guide allowed it.

**Cause.** A quorum had run without a break, so the server took itself for one that had only been away.

**Fix.** The catalog records each start, so it shows that the folder has missed one. Such a server sets aside what has expired, whatever the others say.
A copy whose original never started again is that very disk, and is treated as having been away.

**Test.** `servers/copy_of_one_stopped_server_is_deleted`.

**Cost.** An old disk takes room until `sheaf purge`. So can a server that was killed in the instant of its start.

# `sheaf status` gave up on many checkpoints in racks

**How it showed.** If any two servers shared a failure domain, a healthy cluster with many checkpoints always said `Redundancy is unknown: no answer within 7s`.
`degraded_bytes` never came back to zero (promise 75), and retiring a server waits for that. It took 200 files from 25 ms away. On one busy machine, 4,670 checkpoints took 4.7 of the 7 s.

**Found by** a tester of the operator's commands.

**Cause.** The search for groups with two stripes in one domain read each checkpoint's manifest only after the one before. Repair makes the same search.

**Fix.** It reads them in the batches that the rest of the count uses, and as few indexes at a time as before. 10,000 checkpoints still outlasted the 7 s, so those now count from the last manifest that was read.

**Cost.** A batch of manifests is in memory at once: 64, or about 1 MiB of them.

**Test.** `testing/regressions/servers/status_gives_up_on_many_files_in_racks.py`, `servers/status_gives_up_on_a_large_catalog`.

# An open file's writes were lost to servers that went in turn (open in part)

**Showed.** A job had written to a stored file, and had not synced. Two servers were restarted in turn, or retired as the guide says. The close failed, and the job lost its save.

**Found by.** A tester of the operator's commands.

**Cause.** A rank's last segment stayed in open objects until its next sync. A restart discards those, and the guide's test for a drained server did not see them.

**Fix.** A rank has each object sealed after 3 s, in the background, and its segment goes on in a new one (`coordinator/src/client/draft_segment.rs`). If that seal gets no answer it is
repeated, so an outage does an idle file no harm. The guide's test now also looks for `*.open`.

**Open.** No manifest names these objects before a sync, so repair does not see them, and two lost disks still fail the close. Nothing that was confirmed is lost.
Adding them to the draft in the background was considered and not tried: a revision that fails dooms the open, so any long outage would then fail files that are only idle.

What follows is an argument, and no attempt. Which stripes form a group is known only to the rank, until it stores the segment's index, and it no longer has the bytes. So one of two things is needed:

- Each early seal stores an index and names it in the catalog, apart from the draft's image, so that a failure dooms nothing. Repair must walk those records, and the rank's next sync must take the repaired index in place of its own.
  That is a new kind of record, and a logged change for each writing rank every 3 s.
- Or the rank repairs by itself, in the background. `sheaf status` would still not know of its groups, so an operator could not tell when the second disk may go. Nor would a paused rank repair.

Neither is a small change. The close fails with an error, and the last checkpoint stays.

**Status.** `sheaf status` showed full redundancy meanwhile. It now gives an unknown count while a file is open for writing and a server is down, or if the file was opened before the last loss.
The policy counts losses, and each open attempt records that count. A digest of the servers' processes would have needed no counter, but a mere restart or an added server would then have held status for as long as a history file stays open.
`sheaf top` and the metric still count only what is kept. `stored/status_claims_full_redundancy_for_unsynced_writes` tests it.

**Test.** `stored/rolling_restart_loses_an_open_files_writes`, `stored/retiring_by_the_guide_loses_an_open_files_writes` and `stored/segment_outlasts_pauses_and_restarts`.
`stored/two_disks_lost_in_turn_lose_unsynced_writes` is expected to fail.

**Cost.** A rank that writes less than 64 MiB in 3 s makes more objects, each with a sync and its parts in the manifest. A retired server is not drained while an open file has unsynced writes on it.
16 ranks that each wrote 640 KiB every 3.2 s, 62 times, made 8,958 objects in place of 162. Then 300 independent reads of 1,000 bytes took 11.4 s, against 0.2 s for a file written without pauses.
By the code, the manifest passes `MANIFEST_BYTES` at about 900 such writes, and each read then goes through an aggregator. With 320 writes reads were not slowed so. Larger jobs were not measured.

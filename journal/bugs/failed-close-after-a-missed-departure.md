# On servers, half of a failed close was committed after a missed departure

**Showed.** While the catalog was away, a process closed one open of a file, and then a handle of another, which failed. A third open then committed that handle's synced half.

**Found by.** A developer, reading the fix of [its twin](failed-close-committed-from-outside.md).

**Cause.** A close that fails waits until the catalog has ended its draft. That of a handle which is not its open's last skipped the wait if an earlier departure was still unconfirmed.

**Fix.** It always waits.

**Test.** `outages/failed_close_is_committed_after_a_missed_departure`.

**Cost.** Such a close waits for the catalog, as other failed closes do. In a folder it makes one more round of tries.

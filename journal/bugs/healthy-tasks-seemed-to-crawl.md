# Healthy tasks seemed to crawl

**Showed.** Only in the code, and then in a unit test. At a busy aggregator, another job's large call could end a healthy rebuild or check that had run for a second, which then began again.

**Found by.** A tester, of the fix that lets a large call [take the turn of a task that crawls](slow-jobs-held-up-others.md).

**Cause.** A task's pace was taken from the count for `sheaf top`. That has a rebuild's bytes only at its end, none of a check's, and none that a save copies from older layers.

**Fix.** The pace has its own count, which includes those bytes as they are dealt with (`aggregator/meter.rs`).

**Test.** `a_long_check_that_moves_no_bytes_keeps_its_only_turn`; `a_repair_reports_each_group_that_it_has_rebuilt`. The bytes from older layers have no test.

**Cost.** None known. Ending tasks that do crawl has one: seven slow jobs beside a fast one took 127 to 174 s, against 95 to 116 s before. That was measured without this fix.

# Slow jobs held up others

**Showed.** Beside three large saves from nodes with 100 Mbit/s, a save of 4 MiB had not ended after 45 s.

**Found by.** The outside review.

**Cause.** An aggregator's six turns went to whoever came first, and were held for a whole cell.

**Fix.** A free turn goes to the job that has fewest. A job that has had none for a second ends the newest task of the job that has most, if that has several.
A call of at most one group may also end a large call's only task. The oldest task is never ended (`aggregator/turns.rs`).

If six slow jobs had one turn each, a large call still waited for one of their cells. Now it may end a task that crawls, which is one that has moved under 16 stripes a second.
A call loses that right once a task of its own has crawled, or seven slow calls would end each other's tasks over and over.

**Test.** `outages/slow_jobs_hold_up_others`; the tests of crawling jobs in `aggregator/tests.rs`.

**Cost.** The work of a task that is ended is done again. Since large calls may end tasks too, seven slow jobs beside a fast one take 127 to 174 s, against 95 to 116 s before.

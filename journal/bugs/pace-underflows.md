# A server's pace underflowed in a job that had been idle for hours

**Showed.** After about four hours without a write, the next one computed a number too small to represent. That kills a program built with `-ffpe-trap=underflow`, whose traps our threads inherit.

**Found by.** A tester of the clients, by reading the code.

**Cause.** A pace is halved with time, without a limit.

**Fix.** It is halved 64 times at most, which is far below what placement tells apart.

**Test.** `a_pace_does_not_underflow_in_an_idle_job`, in `crates/core/src/placement.rs`.

**Cost.** None.

# A save to a discarded draft waits for a silent job's room

**Showed.** In 1 of 5,925 seeds of the simulator's `drafts`, one server was full and another dead. A save waited until another job's attempt had been given up, and gave `SHEAF_CONFLICT` 0.7 s late. Its draft had been discarded 30 s before.

**Found by.** The simulator.

**Cause.** The wait for a silent attempt's room ends early if a rival has committed. By the log, it did not notice that the draft had gone. 0.3.0 waited in both cases.

**Fix.** None yet. The wait should end whenever the save's base has changed.

**Test.** The simulator names this cause if the error and the faults in its log bear it out, and allows it as it does the other open bugs.

**Cost.** None.

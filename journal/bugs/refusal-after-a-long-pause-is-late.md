# A refusal after a long pause is late

**Showed.** In 1 of 23,700 seeds of the simulator's `jobs`, two of four servers were cut off, and the leader's node was paused for 19.8 s as a save began. The refusal came 43 s after the pause, which was 1.1 s late.

**Found by.** The simulator.

**Cause.** Not traced. The lack of a quorum seems to be timed only from the end of the pause. Nobody has checked whether 0.3.0 does the same.

**Fix.** None yet.

**Test.** The simulator names this cause if the faults in its log bear it out, and allows it as it does the other open bugs.

**Cost.** None.

# A recovered catalog of three servers stays unverified

**Showed.** In seed 6 of the simulator's `partition`, the catalog went back, and was recovered without server 0. Server 2 then lost its disk, and the catalog restarted. Calls were refused, rightly, while server 2 was away. They still were an hour after it had come back empty. No wrong answer was given.

**Found by.** The simulator.

**Cause.** Not traced. The servers log no advice any more, and the simulated operator steps in only if the catalog is called outdated. `sheaf recover` may well end it. Nobody has checked whether 0.3.0 does the same. The only change to verification since then concerns copies that are 64 generations old.

**Fix.** None yet.

**Test.** The simulator names this cause if the faults in its log bear it out and no rank is waiting, and allows it as it does the other open bugs.

**Cost.** None.

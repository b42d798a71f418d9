# A refusal is late in a folder that fails now and then

**Showed.** In the simulator, with a quarter of all file calls failing, a save was refused up to 6 s after its 60. That was 2 of 3,000 seeds of `flat` on 0.3.0, and later 1 of 2,000 of `lustre`.

**Found by.** The simulator.

**Cause.** The refusal comes at 40 s. Recording it takes about a dozen file calls, and the whole series is retried.

**Fix.** Only in part. The pause between tries is shorter. Each step should be retried by itself.

**Test.** The simulator names this cause if the faults in its log bear it out, and allows it as it does the other open bugs.

**Cost.** None.

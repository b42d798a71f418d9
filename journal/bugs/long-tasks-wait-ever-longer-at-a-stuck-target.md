# Long tasks can wait ever longer at a stuck target

**Showed.** In one of 40 seeds of `stuck-long-tasks`, a save that takes 3 s took 1,930 s. It succeeded, as did five others of about 360 s, but the seven did not end within 4,000 s.

**Found by.** The simulator, after [the hang](long-tasks-hung-at-a-stuck-target.md) was mended.

**Cause.** The limit of a task that has begun again doubles with every unfinished restart of any task. It reached 940 s. Each save also first waits about 245 s, since too few tasks end to show the pace.

**Fix.** None yet. A task's limit could double only with its own restarts. A file system that has stopped altogether would then get more files.

**Test.** Only that seed.

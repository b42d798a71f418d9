# Long tasks can wait ever longer at a stuck target

**Showed.** In one of 40 seeds of `stuck-long-tasks`, a save that takes 3 s took 1,930 s. It succeeded, as did five others of about 360 s, but the seven did not end within 4,000 s.

**Found by.** The simulator, after [the hang](long-tasks-hung-at-a-stuck-target.md) was mended.

**Cause.** The limit of a task that has begun again doubles with every unfinished restart of any task. It reached 940 s. Each save also first waits about 245 s, since too few tasks end to show the pace.

**Fix.** The restarts of other tasks [add 60 s at most](../fresh-seeds.md). The first wait is as long as it was.

**Test.** `tasks_that_have_waited_in_a_jam_do_not_put_off_a_first_restart_for_minutes`, and 300 seeds of that scenario.

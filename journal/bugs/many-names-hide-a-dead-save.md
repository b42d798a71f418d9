# Many names hid a dead job's save from the sweep

**Found by.** A tester of long use.

**Showed.** A model gave each of 2,000 restart files a new name. A dead job's save was still there four jobs later.

**Cause.** Each name left a hint, and a job's sweep visited 16.

**Fix.** A hint that is needless is removed, and does not count towards the 16.

**Test.** `folder/many_names_hide_a_dead_save`.

**Cost.** A sweep makes a few requests for each name that was saved since the last.

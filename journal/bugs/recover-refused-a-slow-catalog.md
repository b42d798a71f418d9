# `sheaf recover` refused a slow catalog

**Showed.** On a busy machine: "only 0 of 3 servers reach the catalog that this cluster file names".

**Found by.** A tester.

**Cause.** A server had 0.8 s to find the recovery's mark in the catalog, and was asked once.

**Fix.** A server that gets no answer in time asks on in the background, and keeps the answer. The command asks again for 12 s.

**Test.** `servers/recover_refuses_a_slow_catalog`.

**Cost.** A cluster file that does name another catalog is refused 12 s later.

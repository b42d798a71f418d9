# Steps of a job gave up on the catalog after 4 s

**Showed.** A read-only open of a missing file got `SHEAF_UNAVAILABLE` in a short cut. Another was told that the catalog had been restored, which had only restarted.

**Found by.** The simulator, on fresh seeds at 58ee616e: `closes` 7902066 and 7101741.

**Cause.** That open looks for its job's draft, and asked for only as long as a command does. So did a job's deletion of a file.
A restart beside a silent server begins a new generation of the log, and the message took every new generation for a restore.

**Fix.** Both wait as long as a join. The message names the restart too. To give commands that time as well would make `sheaf ls` take 24 s to say that a cluster is down.

**Test.** The cases `Reader` and `Deletion` of the scenario `bearable`.

**Cost.** Without a catalog those calls fail after 24 s, and not 4 s.

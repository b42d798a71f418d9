# Down kills a program that filters a log

**Showed.** `sheaf down` sends SIGKILL to an operator's own program, such as `gzip -c log/server-0.log >log/server-0.log.gz` in the cluster's folder. That
breaks promise 151.

**Found by.** A tester of the fixes. One of those brought it in.

**Cause.** `logging_in` in crates/local/src/instance.rs goes by the working directory and the start of the output's name, and never looks at the command.

**Fix.** The process must also have the arguments of the role whose log it writes.

**Test.** `servers/down_kills_a_program_that_filters_a_log`.

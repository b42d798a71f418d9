# A closed pipe hid a command's exit status

**Showed.** With `2>&1 | head`, a command that failed ended with 101, and `sheaf run` lost its ranks' status.

**Found by.** A tester of the commands.

**Cause.** `eprintln!` panics if nobody is reading.

**Fix.** `show::remark` ignores that error, and clippy forbids the macros in the command.

**Test.** `interfaces/closed_pipe_hides_the_exit_status`.

**Cost.** None.

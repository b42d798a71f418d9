# MPICH's `mpiexec` in the shell of a step is refused (open)

**Showed.** In the shell of `srun -N 2 -n 8 --pty bash`, a launch on several nodes got `SHEAF_INVALID` from its join, with no container. That breaks promise 87.

**Found by.** A tester of [the refusal of a step in a hidden order](hidden-srun-got-the-outer-numbers.md), which caused it.

**Cause.** `mpiexec` hands the shell's variables to its ranks, but not to their proxies. So `srun_beside` in `launcher/nesting.rs` finds no ancestor that has the step's numbers.

**Fix.** None yet. A proxy that is a nearer ancestor than any `slurmstepd` shows that `mpiexec` is the inner.

**Test.** `interfaces/mpich_in_the_shell_of_a_step_is_refused`.

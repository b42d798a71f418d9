# MPICH's `mpiexec` in the shell of a step is refused

**Showed.** In the shell of `srun -N 2 -n 8 --pty bash`, a launch on several nodes got `SHEAF_INVALID` from its join, with no container. That breaks promise 87.

**Found by.** A tester of [the refusal of a step in a hidden order](hidden-srun-got-the-outer-numbers.md), which caused it.

**Cause.** `mpiexec` hands the shell's variables to its ranks, but not to their proxies. So `srun_beside` in `launcher/nesting.rs` finds no ancestor that has the step's numbers.

**Fix.** A launcher whose command line is nearer than any `slurmstepd` is the inner. That also admits ranks in a container that hides only environments.

**Test.** `interfaces/mpich_in_the_shell_of_a_step_is_refused`.

# Launches within a launcher still mix if their ancestors are hidden

**Showed.** Two tasks of `sheaf run` each ran `mpiexec -n 2`, and each rank had its own process ids, as in a container. One checkpoint had a cell from each run. A wrapper that sets its title, as Perl does for `$0`, also gives the outer numbers.

**Found by.** A tester of the clients.

**Cause.** `generations` in `launcher/nesting.rs` is then the same for both launchers, and `innermost` falls back on the list, whose first is the outer.

**Fix.** The join is refused if two launchers that never imitate each other have both run, and no ancestor shows their order (`require_known_order`).
That is so even if they give one process the same numbers, since rank 0 of the first launch and rank 1 of the second would otherwise meet.
To put both launches into the name lost: the ranks of one would still share the outer's number.

An MPI launcher beside a batch system's is still taken for the inner. That is everyday use, also in containers. [Some steps of `srun`](hidden-srun-got-the-outer-numbers.md) are an exception.

**Test.** `interfaces/launches_whose_ancestors_are_hidden_mix`.

**Cost.** Such jobs must use `sheaf_join_comm`, or unset the outer launcher's variables.

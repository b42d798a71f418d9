# Two live runs of one name can mix (a limit)

**Showed.** Two runs of two ranks had one `SHEAF_JOB`. Rank 0 of one and rank 1 of the other joined, and saved one checkpoint, with `SHEAF_OK`.

**Found by.** The review.

**Cause.** The name is all that says which ranks belong together.

**Fix.** None can exist while a name, a rank and a size are enough to join. Take a right run whose two ranks are started by hand, with those variables alone. It must join and save.
Now call its ranks parts of two runs, whose other ranks are late. The same two processes have the same inputs and send the same messages, so they join and save here too.

- To refuse a rank that is claimed twice does not help, since the second claim may come after the save. To wait for it would delay every join by `SHEAF_LATENESS`.
- To compare parents, environments or starting times would refuse right runs, whose ranks differ in all of those.

Runs are safe if each has its own name, as [launchers](../../docs/joining.md) give them, or [else the join is refused](unnamed-launches-mixed.md). `sheaf_join_comm` makes one up.

**Test.** `folder/ranks_numbered_by_hand_with_one_name_are_one_run`, and for launchers `interfaces/two_launches_of_one_name_mix`.

**Cost.** None.

# A replicated value that differed after the first save was stored as the lowest rank's

**Showed.** Two ranks saved the scalar `seed` alike, and then as 7 and 8. That save gave `SHEAF_OK`, and a restart gave both ranks 7.

**Found by.** A tester of the known limits.

**Cause.** It was by design: the coordinator remembered the replicated arrays that the job had saved, and only warned if those differed later.
That was meant for drift in rounding, and cannot tell it from state that each rank has come to own.

**Fix.** Every such save is `SHEAF_INVALID` (`Inventory::check_replicated`). The coordinator's memory and the event `replicas_differ` are gone.
A tolerance lost: only hashes travel, and a restart would still not be the model that was saved.

**Test.** `interfaces/replicated_values_that_differ_later_are_saved_as_one`, and `components.rs`.

**Cost.** No time. A model whose ranks drift must list the value on one rank.

# Going back or pinning failed, and took effect

**Showed.** Rank 0 died just after its rename. The other ranks got `SHEAF_PEER_LOST`, and the checkpoints had gone.

**Found by.** A tester, which was a language model.

**Cause.** The change and the record of its outcome were two steps.

**Fix.** On servers they are now one change of the catalog, as in a commit. In a folder the root announces the change in the call's slot once all checks have passed, and whoever finds that finishes it.
Survivors that only abort the change and look, as for a save, would not have done: going back takes several renames, and none can be undone.

**Test.** `folder/going_back_or_pinning_fails_and_takes_effect` and `folder/death_at_any_step_of_going_back_or_pinning_splits_it`.

**Cost.** Two more small records for each such call in a folder. The call fails if the folder has no room for those, even in its reserve.

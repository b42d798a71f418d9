# Survivors confirm a flat save whose staged link was purged

**Found by.** A tester of the fixes to folders.

**Showed.** Rank 0 dies just after the commit of checkpoint 2, and `f.sheaf/.work` is deleted. The other rank gets `SHEAF_OK`, and `DIR/f` is still checkpoint 1.
A restart reads 2. Row 38 allows that deletion only while no job runs, but a save whose rank 0 lives now bears it.

**Cause.** Only the saver calls `ensure_published` (crates/store/src/folder/flat.rs). `abort_or_complete` (change.rs) gives the success without a look at the flat file.

**Fix.** Whoever takes a success from the folder publishes the file anew if it is behind, before it tells its ranks (`with_flat_file` in remove.rs).
That is not done in `abort_or_complete`, since publishing needs the turn, and taking the turn calls that.

**Test.** `folder/survivors_confirm_a_flat_save_whose_staged_link_was_purged`.

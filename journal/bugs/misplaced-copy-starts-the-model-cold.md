# A checkpoint that is copied one level off passes for no checkpoint

**Showed.** `cp -r run/ocean.sheaf/70 new/ocean.sheaf/` succeeds if `ocean.sheaf` does not exist yet, and puts the checkpoint's files straight into
it. A restart then got `SHEAF_NOT_COMMITTED`, on which a model starts from nothing. So it was for `ocean.sheaf/ocean.sheaf/70`. `sheaf export` also
found no checkpoint in `ocean.sheaf/070`.

**Found by.** A tester of the operator's tools.

**Cause.** `numbers_in` (crates/store/src/folder/checkpoints.rs) passes over every name that is not a number. `refuse_unimported` (naming.rs) looks
only for an ordinary file at `DIR/FILE`.

**Fix.** Before a read gives `SHEAF_NOT_COMMITTED`, it looks one level into `FILE.sheaf`, here and in `SHEAF_FROM`. A description or a numbered directory there gives `SHEAF_INVALID`, and the message says where it belongs.
Reading it where it lies lost: every rule about a file goes by the names of its directories.

**Test.** `folder/checkpoint_copied_without_its_number_starts_the_model_cold`.

**Cost.** Two more listings in a read that finds nothing.

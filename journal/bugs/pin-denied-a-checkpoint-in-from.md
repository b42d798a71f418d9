# `pin` and `go_back` said that a listed checkpoint was never committed

**Showed.** They gave `NOT_COMMITTED` for a checkpoint in `SHEAF_FROM`. And going back past a damaged flat file advised importing that file.

**Found by.** A tester, which was a language model.

**Cause.** They looked only in the store itself. The advice was the one for any file that is not Sheaf's own.

**Fix.** They give `INVALID`, and say that `SHEAF_FROM` is only read. Going back says that the file was a checkpoint, and has been edited or damaged.

**Test.** `folder/pin_denies_a_checkpoint_in_from_that_is_listed`, `folder/going_back_advises_importing_a_damaged_flat_file`.

**Cost.** None.

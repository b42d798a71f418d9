# A delete spoilt the standing of a checkpoint that stayed

**Showed.** A pinned checkpoint, and its copy in an archive, counted as deleted for good. The refusal of an older checkpoint advised commands that removed later saves.

**Found by.** A tester, which was a language model.

**Cause.** The mark of a delete took the place of "settled", and nothing took it back. The advice for the newest was given of any checkpoint.

**Fix.** A delete remembers what it replaces, and the next commit puts that back. The refusal of an older checkpoint gives no command.

**Test.** `stored/archived_pin_of_a_model_that_deletes_first_counts_as_deleted` and `stored/copy_of_an_older_checkpoint_advises_removing_the_newer`.

**Cost.** In a folder, one more look at the first commit after a delete.

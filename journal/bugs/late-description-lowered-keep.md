# A stall of two seconds made a save forget `keep`

**Showed.** A file kept ten, by the note that `sheaf rm --after` had left. All descriptions were late as a save began. It kept two, and deleted checkpoint 1.

**Found by.** A tester who read the newest code. The fix's author found a twin: a late description that alone asked for more was overruled by one that had been copied in.

**Cause.** "Late", "absent" and "damaged" were all `None`. Without any policy the note was dropped too, and the expiry trusted the save's `keep`.

**Fix.** `Late` is a value of its own. The expiry reads the notes itself, and deletes nothing while any description is late whose `keep` it does not know (`Asks::may_exceed`).
It knows that from the directory's mark, or from an earlier answer to this process. Taking a successor's word for it lost: that is wrong for a checkpoint that was copied in.

**Test.** In `folder/`: `slow_descriptions_make_a_save_forget_keep` and `late_description_that_keeps_more_is_overruled`.

**Cost.** Without user attributes, a job that has never had an answer from a stuck description lets none of that file's checkpoints expire until it does. Each save warns.

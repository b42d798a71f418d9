# An unpin failed, and took effect

**Showed.** The description began to give `EIO` just after the job had replaced it. The call gave `SHEAF_UNAVAILABLE`, and later saves deleted the checkpoint.

**Found by.** A tester, which was a language model.

**Cause.** An unreadable description was taken for an unchanged one.

**Fix.** A rename and a sync that have succeeded stand unless something shows that they were undone. A rank that cannot tell waits.

**Test.** `folder/unpin_fails_and_takes_effect`.

**Cost.** None.

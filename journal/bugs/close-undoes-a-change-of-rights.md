# A close undoes a change of rights

**Shows.** Under `SHEAF_PATHS`, a close undoes a change of the file's rights or attributes that was made while it was open. A flat save or an export that is under way does the same.

**Found by.** A tester.

**Cause.** They are copied once, when the new version is begun.

**Open.** A fix is written (bbb7fde8, 9a2c88c4 and a48bd7b7, each for most cases), but there was no time to attack it and run CI, so it is [not applied](../unapplied-fixes.md).

**Test.** `paths/close_undoes_a_change_of_rights`, expected to fail.

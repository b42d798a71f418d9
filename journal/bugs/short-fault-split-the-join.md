# A folder that was missing or full for a moment split a join

**Showed.** One node lacked the folder for 2 s, or was denied or out of room for 9 s while rank 0 was late. It left, and the others waited for `SHEAF_LATENESS`.

**Found by.** A tester.

**Cause.** [The earlier fix](passing-denial-split-the-join.md) outlasted only denials, and in a write only for 5 s.

**Fix.** A leader outlasts a folder that is closed, full or missing for 10 s, at every step.

**Test.** `folder/short_fault_of_the_folder_splits_the_join`.

**Cost.** Several ranks learn of a missing or unusable folder after 10 s, and not at once. They learn of a closed or full one after 15 s, and not 10.

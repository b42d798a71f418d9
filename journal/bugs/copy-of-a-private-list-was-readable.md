# Another user could read the copy of a private list of arrays

**Showed.** `FILE.sheaf.json` was closed with `chmod`. The copy that a killed save had left in `.work` was readable.

**Found by.** The simulator's check of privacy, and then a tester on the real programs.

**Cause.** Unlike the other staged lists, it was made with the saver's `umask`.

**Fix.** It gets the rights of the list, as they do.

**Test.** `folder/private_list_of_arrays_is_readable_during_a_save`.

**Cost.** One more small sync in a flat save with named arrays. Not measured.

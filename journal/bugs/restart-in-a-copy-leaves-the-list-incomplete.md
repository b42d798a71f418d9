# A restart in a copy left the list of arrays incomplete

**Found by.** A tester of the operator's tools.

**Showed.** A save died between replacing `DIR/FILE` and its list, and the folder was copied with `cp -r`. A restart there left the list incomplete.

**Cause.** The list was looked at only if the file was a link to the newest image.

**Fix.** Beside an incomplete list, a file that has the newest checkpoint's bytes is published anew.

**Test.** `folder/restart_in_a_copy_leaves_the_list_of_arrays_incomplete`.

**Cost.** In a copy, a restart reads the list.

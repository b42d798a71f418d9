# A second purge left a flat file old after a success

**Showed.** A purge of `.work` took a save's staged image, and then the one that it had staged again. The save succeeded, and `DIR/FILE` was the checkpoint before.

**Found by.** A tester, which was a language model.

**Cause.** Catching up took an image that had gone for one that it had renamed, and the save tried it only once. A passing error did the same.

**Fix.** Catching up fails unless it has placed the image or finds the file up to date. Whoever is about to report the success repeats it, for 20 s at most.

**Test.** `folder/second_purge_leaves_a_flat_file_old_after_a_success`.

**Cost.** None. If it fails for all of that time the commit still stands, so the save succeeds with a warning, and nothing expires.

# A long listing beside a save missed the newest checkpoint

**Showed.** With 1,200 pins and `SHEAF_KEEP=1`, a restart that was paused within its listing got the last pinned checkpoint, with no warning.

**Found by.** A tester, which was a language model.

**Cause.** A listing is not atomic. The new name fell in the part that had been read, and the old one had gone from the rest.

**Fix.** A reader lists again. A higher number than before proves itself, since it was committed after the reader began. The same number counts once the directory's times show that nothing has changed during a listing. Two listings that merely agree could both have been paused. A save still lists once, since its commit looks again in its turn.

**Test.** `folder/long_listing_beside_a_save_resumes_from_an_old_pin`.

**Cost.** One more listing and two looks at the directory, in the one process that opens a checkpoint.

# A good end missed a stored save whose directory had been renamed

**Showed.** A model saved into `temp/`, renamed that and ended well. Every later open was refused.

**Found by.** A tester, which was a language model.

**Cause.** What a job had left undecided was remembered by the file's name.

**Fix.** The directory is held open, and gives the file's present name. The job's own rename settles the save at once.

**Test.** `stored/good_end_misses_a_save_whose_directory_was_renamed`.

**Cost.** Up to 32 descriptors in a process that has files in doubt.

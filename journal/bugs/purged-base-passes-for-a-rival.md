# A base that had lost all its files passed for a rival's commit

**Showed.** In a seed of `segments`, a close got `SHEAF_CONFLICT` although no other job had committed since its draft began.

**Found by.** The simulator.

**Cause.** A close tells a base without a description from a later checkpoint of that number by its files, and by the description that the open had seen.
This base was committed during the open, just after that look, and a purge then took all its files.

**Fix.** A directory with no files is no other job's checkpoint. If only inherited files are left, the close still cannot tell, and is refused.

**Test.** The scenario `purged-base`, in `testing/sim/tests/folder.rs`.

**Cost.** None.

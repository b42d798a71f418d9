# A close called a whole checkpoint corrupt

**Showed.** In seeds 200314 and 214611 of `segments`, a close got `SHEAF_CORRUPT` for a file that its base had never had, and its draft was dropped.

**Found by.** The simulator.

**Cause.** A purge had taken one link from the close's directory. The close made it again from the base, as a save does, and not from the draft.

**Fix.** A close's source is its draft.

**Test.** The scenario `purged-close`, in `testing/sim/tests/folder.rs`.

**Cost.** None.

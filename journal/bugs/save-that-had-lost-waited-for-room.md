# A save that had lost to a rival waited for a dead job's room

**Showed.** A save on full servers got `SHEAF_CONFLICT` after 32 s, of 30.

**Found by.** The simulator, in `jobs`.

**Cause.** The save waited for a dead job's lease to lapse, although another job had long since committed over its base.

**Fix.** That wait also asks whether the base is still the newest, and ends the save if it is not.

**Test.** The scenario `rival-and-dead-job`, in which all seeds failed.

**Cost.** Two reads of the catalog on each tick of that wait.

# A close in a folder waits for two deaths in turn

**Showed.** A close succeeded after 66 s, where the simulator allows 60 s.

**Found by.** The simulator, in `flat-closes`.

**Cause.** The folder was full for 2 s while another open of the job copied the draft. That open watched a dead job for 30 s, to free its draft, although
there was room again. It then lost power, and the others waited 30 s more before they took the copying over.

**Fix.** None yet. The wait for a dead job's room should end when there is room.

**Test.** Only a seed, which any change may turn into another run.

# A close in a folder waited for two deaths in turn

**Showed.** A close succeeded after 65 to 68 s, where the simulator allows 60 s.

**Found by.** The simulator, in `flat-closes`.

**Cause.** The close waited 30 s for a dead member that had claimed the copy. The folder was then full for a moment, and the close began a second watch of 30 s, for a job that had died before.

**Fix.** Once the member has missed a renewal, the close watches all other runs that take room. The search for room counts that time.
Ending the search when room returns would not have done: a quota does not show in the free bytes.

**Test.** The scenario `two-dead-jobs`, in which 48 of 100 seeds failed.

**Cost.** One listing of the store's work, and a look at each other run every second, only while a member is silent.

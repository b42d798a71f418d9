# After one slow read, numbers that were never saved gave `SHEAF_EXPIRED`

**Showed.** After 60 saves at uneven steps, one description took 3 s. From then on an unused number had "been reclaimed".

**Found by.** Two testers.

**Cause.** A mark has room for 24 series of numbers, and merges the rest. The save copied that into its description.

**Fix.** Only an exact outline stands in for a save's base. A process remembers the newest one whole. An abridged one still tells which checkpoint that is, and its `keep`.
A larger mark would only have put the bug off. Mending the history later needs a new field in the description, and leaves the answer wrong meanwhile.

**Test.** `folder/slow_description_makes_unused_numbers_expired`.

**Cost.** If the step has changed over 24 times, a job's first save of a file that it has not read waits for a stuck newest description.

# A checkpoint whose description was slow never expired

**Showed.** One description took 1.5 s. Its checkpoint stayed for good, and in a tight folder every later save got `SHEAF_NO_SPACE`.

**Found by.** A tester who read the newest code.

**Cause.** The save's first look gave up after a second. While that still ran, every other look gave up at once, whatever its patience.

**Fix.** One look at a file runs at a time. The next waits for it, for what is left of its own patience. So a file that has long been stuck still costs no time, as it would if each look began its patience anew.
An expiry allows twice what the last slow look has taken, and the search for room 16 s.

**Test.** In `folder/`: `slow_description_never_expires` and `very_slow_description_keeps_a_folder_full`.

**Cost.** A save waits for a slow description that is due to expire. A description that always takes over 16 s counts as stuck.

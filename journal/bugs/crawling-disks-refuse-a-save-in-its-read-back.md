# Crawling disks refused a save in its read-back

**Found by.** The simulator, in seed 111 of `crawling`.

**Showed.** Every disk was very slow, and none failed. After five rounds of "cannot confirm what it was given: it does not answer", the save was refused.

**Cause.** Such a disk stalls for just over 4 s now and then, which is excused while many disks stall. But servers end their reading at different times.
The last ones then stalled alone, and counted as hung. That closed their links, and all their parts were rebuilt, in every round.

**Fix.** A disk that comes back from an excused stall stays excused for the next 20 s (`store/src/servers/stalls.rs`).

**Test.** That seed, and `the_last_of_many_slow_disks_is_excused_until_it_stops_coming_back`.

**Cost.** If the last of many slow disks really hangs, it is waited for up to 20 s, and not 4.

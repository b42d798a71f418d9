# A second death puts off the outcome of the first (open)

**Showed.** In seed 3103883 of `flat-user` a node lost power, and 11 s later the root's did. The third node had its outcome 33 s after the first death.

**Found by.** The simulator.

**Cause.** Only the root was watching the first node, and what it had counted died with it. The third node then gave the root its own 22 s.

**Why it stays.** The third node sees just the same if no other node has died and the root is cut off for 19 s, which the job must survive. So no rule of counting
keeps both promises, as with [a leader's own outage](own-outage-hides-a-death-or-a-break.md). A leader would have to name each quiet neighbour to the rest of the tree,
and those would have to dial it themselves. That change to the protocol was not tried. A process that is killed is noticed at once, so this takes two silent deaths.

**Test.** `a_second_death_does_not_put_off_the_outcome`, in `testing/sim/tests/seeds.rs`, which is expected to fail.

# A simulated node was heard 20 s after it had lost power

**Showed.** In seeds 3102142 of `drafts` and 3101562 of `racks`, a node had no power for 19.9 s. The others had their outcome 42 s after its death.

**Found by.** The simulator, which was itself wrong.

**Cause.** It stands for the darkness with a cut, and a cut holds frames up until it ends. One that was on its way thus arrived when the power came back, and was a sign of life.
A real machine that has lost its memory sends nothing again.

**Fix.** What is on its way from one compute node to another as the power goes arrives at once. Late frames of servers and aggregators stay, since they test the fences.

**Test.** The scenario `reboot`. No check has changed.

**Cost.** None in Sheaf.

# A leader's own outage hides a death, or a break between two outages (open)

**Showed.** The recorded check saw an outcome 33 s after a death. The surviving leader had reached neither the catalog nor any node for some seconds meanwhile.

**Found by.** A tester.

**Cause.** After a cut of its own of 5.5 s, a leader starts to count a silent neighbour's 20 s again.

**Why it stays.** Say that a neighbour falls silent at 0 s, and the leader is cut off from 5 s to 11 s. The neighbour may be dead, and then an outcome is due at 30 s.
Or it may have been out until 6 s, and again from 11 s to just before 31 s. No node was then out for 20 s, so the job must survive.
Until 31 s the leader sees the same in both cases, so no rule of counting keeps both promises. For a long cut Sheaf keeps the job, and for a short cut or pause it keeps the 30 s.
Only a witness could tell the two apart: each leader with a quiet neighbour would have to write signs of life to the catalog or the folder. That was not tried.
It would add a synced write each second for each such node, just when the network is in trouble.

**In a folder no cut is needed.** If its only neighbour is the silent one, a leader takes a stall of the folder for a cut of its own. It has nobody else to ask, so it sees the same in both cases.
On servers that is [fixed](catalog-outage-was-taken-for-a-cut.md), as long as most of the servers that are asked answer.

**Test.** `a_death_is_noticed_within_30_s_beside_a_long_cut` and `a_short_pause_hides_no_break_between_two_outages`, which are expected to fail.

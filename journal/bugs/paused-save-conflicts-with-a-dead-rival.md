# A paused save gets `SHEAF_CONFLICT` although no rival commits (open)

**Showed.** A save was paused in its turn. A rival took the turn after 2 s, and died before its own commit. The first save got `SHEAF_CONFLICT`. Nothing that was confirmed is lost.
The review also saw a failure on a very full disk recorded as a conflict. That has not been reproduced.

**Found by.** The review.

**Cause.** A rival cannot tell a paused holder from a dead one. It must abort the holder, and record an outcome, before it knows whether it will commit itself.

**Fix.** None was tried. A longer wait would delay each restart after a crash in a commit, and only move the limit. Another status would be wrong whenever the rival does commit, which is the usual case,
and the holder's ranks cannot wait to see that, since the rival may pause too. What is left to try is for an aborted save to begin again if its base is still the newest. That needs a second slot for one call, and so changes the protocol.

**Test.** `folder/paused_save_conflicts_with_a_dead_rival`, which is expected to fail.

**Cost.** None.

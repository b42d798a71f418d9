# A paused save gets `SHEAF_CONFLICT` although no rival commits

**Showed.** A save was paused in its turn. A rival took the turn after 2 s, and died before its own commit. The first save got `SHEAF_CONFLICT`. Nothing that was confirmed is lost.
The review also saw a failure on a very full disk recorded as a conflict. That has not been reproduced.

**Found by.** The review.

**Cause.** A rival cannot tell a paused holder from a dead one. It must abort the holder, and record an outcome, before it knows whether it will commit itself.

**Fix.** A longer wait would only move the limit, and another status would be wrong whenever the rival does commit. But a rival need neither delete the save nor record its failure.
It now only renames the save's directory, which stops the commit as well (crates/store/src/folder/aside.rs). A coordinator that is alive, and still has its base, gives that directory a new ticket, and asks for the turn again.
It says so in the old ticket's slot for a result, so ranks that have lost it either fill that slot first or follow it. Each time it waits twice as long for the turn, or two slow saves would put each other aside for ever.

**Test.** `folder/paused_save_conflicts_with_a_dead_rival`, `folder/flat_save_goes_on_after_a_restart_has_taken_its_turn`. In the simulator's `rivals`, the rival now may die in its turn, and then the resumed save too.

**Cost.** An abort lists `.work` once more. A slot has a new kind of record.

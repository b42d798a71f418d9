# A paused rank lost an answer that had arrived

**Showed.** A full folder refused a join. One rank was paused until the others had ended, and then got `PEER_LOST` where they had `NO_SPACE`.

**Cause.** Its leader's answer was in its socket. But on resuming it could send a ping first, which failed and closed the link unread. The rank then asked the folder,
which had had no room to record the run.

**Fix.** After a broken pipe, or the reset that TCP gives in its place, a link goes on reading to the end of what has arrived, for a second at most.

**Test.** `folder/paused_rank_gets_another_status_from_a_refused_join`, and `a_reply_that_has_arrived_is_not_lost_to_a_broken_pipe` in `crates/net`.

**Cost.** None for a link that is reading, since it meets the end at once.

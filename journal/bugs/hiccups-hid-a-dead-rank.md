# Short hiccups hid a dead rank for minutes

**Found by.** The outside review.

**Showed.** Rank 0's machine froze, and every 10 s the catalog or the folder took a second to answer. The other ranks waited 603 s in place of 22.

**Cause.** A leader whose probe went unanswered for a second took itself for cut off, and began to count its neighbour's silence again.

**Fix.** Only a cut of 5.5 s starts the count again. Shorter ones add their length to the wait, and 5.5 s at most in all (`core/tree/silence.rs`). Merely pausing the count would let frequent hiccups double it.

**Test.** `outages/short_hiccups_hide_a_dead_rank_for_minutes`, `outages/one_paused_etcd_member_delays_the_news_of_a_death`; `short_cuts_add_their_length_to_the_wait_but_only_up_to_a_limit`.

**Cost.** Several short cuts of one node, next to an outage of its neighbour, now lose the job if the two hear nothing of each other for 27.5 s.

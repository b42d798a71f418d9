# One pause made keepers merge pages again and again

**Shows.** After one node was paused for 6 to 12 s, the rest of a restart on another grid cost 5 to 12 times the processor time of a whole one.

**Found by.** A tester, which was a language model.

**Cause.** A keeper whose merge could not reach the paused node counted as failed. Each reader kept its own counts until the call ended, and asked the keeper with the fewest.
So a page was wanted from three keepers, each was asked for more than it has room for, and it merged a page anew for most offers.

**Fix.** A reader passes a keeper over only until it answers an empty offer, which is made ten times a second. It does not pass over one that lacks a node which the reader cannot reach either.
If all of a page's keepers fail, it asks the first (`aggregator/post/stand_ins.rs`).

**Test.** `folder/one_pause_makes_keepers_merge_pages_again_and_again`. In three runs its pause of 12 s added 11.7 to 11.8 s, and what was left took 10 to 13 processor seconds. The tester had measured 46 s, and 105 to 126.

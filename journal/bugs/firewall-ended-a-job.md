# A firewall that rejected for seconds ended the job

**Found by.** The outside review.

**Showed.** Three seconds of `reject` between a job's nodes gave `SHEAF_PEER_LOST` after 1.6 s.

**Cause.** One refused dial was taken for the death of the other leader.

**Fix.** Each leader holds a second connection to each neighbour, which carries nothing, so a firewall has nothing to reject. A refusal is a death only once the other end has closed that one too, and
is otherwise silence. Counting every refusal as silence lost: each killed rank would have been noticed after 22 s and not at once.

A refusal of a node's first dial to its parent is silence too. It had failed that node's join, and left the others waiting for it.

Between the first link and that second connection, a refusal still ended the job. Now it is a death then only if the other end has closed the link in good order.

**Test.** `outages/firewall_reject_ends_job`, `outages/firewall_reject_fails_a_join`, `outages/firewall_reset_after_the_first_link_ends_job`. The simulator's `outages` still demands that a kill is noticed within 2 s.

**Cost.** Two more connections for each edge of the tree, so up to 66 more descriptors in a leader. The time to join was not measured. A parent that dies just before a node attaches is noticed after 22 s. So is a node that dies with unread messages before there is a second connection to it, since its kernel then resets the link.

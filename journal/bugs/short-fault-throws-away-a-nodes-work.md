# A pause or a reset threw away all that the nodes had written

**Showed.** One pause of 10 s gave a long save `SHEAF_NO_SPACE`, on servers and in a folder. Three resets, 14 s apart, gave `SHEAF_UNAVAILABLE`.
In a flat save, one pause had a single process copy the whole image.

**Found by.** Testers of the servers, and of saves at their real length.

**Cause.** A task ended with the link on which it came, and a link closes after 4 s of silence. The refusal clock then counted the whole time between two
failures as time spent failing.

**Fix.** A task in a leader's aggregator outlives its link for as long as a node may be silent. The coordinator sends the request again, and the task that is
running answers it (`aggregator/grants.rs`). A deputy passes a broken link on as a broken link, and not as a withdrawal. A task that is costly to lose waits for
a node that it cannot reach. If a node's task does fail, the time in which it moved bytes counts for 4 s at most.

**Test.** `servers/pause_of_the_first_node_leaves_no_room_for_a_long_save`, `servers/three_resets_fail_a_long_save_in_strands`,
`folder/short_pause_leaves_no_room_for_a_long_save`, `folder/short_pause_has_a_flat_image_copied`, and the simulator's `long-calls`.

**Cost.** If only the link between two nodes is cut, and for good, a task may wait 22 s longer before it goes to another node. The protocol has changed.

**Not covered.** A flat image is still copied by one process after a write to it has failed, or a writer's file system has hung for as long as that copy takes.

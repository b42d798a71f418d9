# A disk that was only busy was called hung

**Showed.** On a heavily loaded machine, `servers/pause_of_the_first_node_leaves_no_room_for_a_long_save` got `SHEAF_NO_SPACE` once. Three servers had each logged
`disk_hung`, and `disk_back` a second later, although their disks finished a stripe every 1.5 s.

**Found by.** A run of all scripts under load.

**Cause.** A stall lasted until the oldest operation ended. Four writes that begin together run on four threads, and the oldest may reach the disk last. That makes 6 s.
Writers close their links to a hung disk, and a group that then lacked a spare server was written again beside its first try. That this took the room is inferred:
12 runs on two cores did not repeat the failure.

**Fix.** A stall also ends with an operation that began within 1 s of the oldest, and has itself taken 1 s. Later work hides nothing, so a stuck operation is still found.
A group also waits for a spare server that a hedge holds: see [the restart of the catalog](catalog-restart-narrows-groups.md).

**Test.** `a_queue_that_moves_in_another_order_is_no_stall_but_later_work_hides_nothing` in `server/src/stall.rs`.

**Cost.** On a slow disk, a stuck operation is found only once those that began with it have ended.

**Not covered.** A task avoids, to its end, the servers that counted as hung when it was granted.

# Idle nodes raced a long save until the store was full

**Showed.** With no fault, a save of 26 s got `SHEAF_NO_SPACE` on disks of the guide's size, if some nodes had few bytes or none. A folder did the same.

**Found by.** Testers of the servers and of folders.

**Cause.** A grant was overdue by its age. In strands, one task is all that a node has, so each rival wrote a whole node's bytes again. The usual pace came from
tasks of a few kilobytes, and so did the limit after which a file counts as stuck.

**Fix.** A node's own task is overdue by the time since it last moved a byte, and the coordinator asks its aggregator before it starts a race. So is any task
while none of an eighth of its size has ended. A rival is withdrawn when the first grant is at work again, or the store is full. Much smaller tasks no longer set
the limit for a stuck file.

**Test.** `servers/idle_nodes_race_a_save_until_the_disks_are_full`, `folder/rivals_of_a_large_node_fill_the_folder`, and the tests of `core/plan/schedule`.

**Cost.** A node whose path to storage is slow, but moves, is no longer relieved by another. A large task beside only small ones waits 10 s or more for a stuck file.

**Not covered.** Cells of the exchange are still raced when they take twice as long as their peers, which is how a crawling aggregator is got round. A large call has 32
for each aggregator. A sync shows no progress, so a very long one can still start a race.

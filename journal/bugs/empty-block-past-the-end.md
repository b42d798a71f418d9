# An empty block that started past the end was refused

**Showed.** Five cells in shards of two on four ranks gave `SHEAF_INVALID`. The last rank had a count of 0 and a start of 6.

**Found by.** A tester of the clients.

**Cause.** The start of every block had to be inside the array.

**Fix.** `Block::part` ignores the start of a block that has no cells.

**Test.** `interfaces/empty_block_past_the_end_is_refused`.

**Cost.** None.

# A stranger who held a permit's name, or a turn's, hung a job

**Showed.** Another user bound the five names of an aggregator's permits, and an MPI-IO write never returned. On a model of Lustre he bound the
name of the turn to write a flat image, and the save never returned.

**Found by.** A review of the fix of [the relay between ranks](relay-between-ranks.md).

**Cause.** Anybody can take an abstract name, and both waits had no end.

**Fix.** An aggregator does without a permit if the spare one's name is another user's, or refuses callers. A writer waits 10 s for its turn,
once for each file, and then writes without. Its sync reads all back, which finds a lost write whoever was told of it.

**Test.** `interfaces/stranger_takes_every_permit` and `interfaces/stranger_takes_the_turn_to_write`.

**Cost.** None unless a name is held. Then each batch of large tasks waits `suspect_after`, and the node's memory is not bounded by the permits.
On Lustre, two processes of a machine may write one image at once if the first takes more than 10 s.

# A paused rank of a lost job holds the room of its save

**Showed.** A rank stayed paused in a flat save, and its job was lost. The next job got `SHEAF_NO_SPACE` from an empty folder with room for a checkpoint and a quarter.

**Promise.** Row 135.

**Found by.** A tester of the fixes for long saves and of the read-back.

**Cause.** The image of the failed save is unlinked but not emptied, so one open descriptor keeps what all nodes have written.

**Test.** `folder/paused_rank_of_a_lost_job_holds_the_room_of_its_save`.

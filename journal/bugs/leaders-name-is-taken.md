# A job could not join while another process held its leader's name

**Showed.** Another user bound the name of a node's socket, and the join got `SHEAF_DENIED`. A child that was forked straight after a join
kept the name, and the next join got `SHEAF_PEER_LOST`.

**Found by.** The outside review.

**Cause.** Ranks knew only one name, which anybody can work out and take.

**Fix.** A rank passes on to another name if the holder is another user, or refuses callers for a second. After four names it takes a random
one, and leads itself. A listener shuts its socket down as it closes, so that a child's copy refuses callers.
A leader closes its listener before any rank returns from the join, so only a fork in mid-join can keep the name.

**Test.** `interfaces/stranger_takes_the_leaders_socket`, `interfaces/stranger_takes_every_name_of_a_leader` and
`interfaces/forked_child_keeps_the_jobs_name`.

**Cost.** Only when a name is held: up to 3 s for each, and the memory of a leader for each rank if all four are.

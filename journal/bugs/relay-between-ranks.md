# A local user relayed a rank to its leader, and read and altered its bytes

**Showed.** With a cluster, a user without the key took the name of a node's socket, kept one rank's connection, and passed it on to the
real leader. He saw that rank's bytes and changed 16 of them. The save and the restart succeeded.

**Found by.** The outside review.

**Cause.** Bulk data crosses local sockets bare. The guard against relays compared names, but a name can be given up while its connection
lives.

**Fix.** Both ends of a local socket check the other's user id, as they did in a folder. The names of a cluster's local sockets now depend
on the user.

**Test.** `interfaces/stranger_alters_a_save_between_ranks`.

**Cost.** One system call for each local connection, not measured. Ranks of different users on one node no longer share a leader.

**Attacked.** A cluster ran as one user, with and without aggregators, and jobs as another, as root, with a user for each node, and with two
users on one node. All saved and read their bytes: daemons have no local sockets. The other local names carry no data, but a stranger could
hang a job with them: see [that entry](stranger-holds-a-name.md).

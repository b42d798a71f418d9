# A backup that was restarted 64 times passes for the real history

**Showed.** A backup was tried out with 80 restarts and 300 saves. The real cluster then got its catalog's folder, or one server's, from that backup. `sheaf recover` succeeded, and a restart got checkpoint 1 after 2 was saved.

**Found by.** A review of the journal, by a language model.

**Cause.** A catalog remembers 64 generations, and took any older position for its own. [An earlier fix](trimmed-log-hides-a-fork.md) had left that.

**Fix.** A copy that is too old to be judged does not vouch for a catalog, and a recovery does not take it for included. It does not accuse the catalog either,
or one server that returns after a year would stop the cluster.

**Test.** `servers/catalog_of_a_long_drill_passes_for_the_real_one`.

**Cost.** A server that has missed 64 starts of the whole cluster does not count towards a quorum until it has caught up.

# Jobs on one name server took each other's name

**Showed.** Of two MPICH jobs on one `hydra_nameserver`, the second committed what the first had written before it died.

**Found by.** The outside review.

**Cause.** The server keeps a dead job's name. A rank distrusted it only if it found its own mark there, which a rank that was still starting had never posted.

**Fix.** Such a server is recognised, and never used. [No protocol on it can be exact](../job-names.md#the-election), and a challenge would need the winner to answer while its program runs.

**Test.** `testing/regressions/paths/shared_name_server_commits_dead_bytes`, and two tests of a shared name server in `test_paths.py`.

**Cost.** On such a server the first job, like all later ones, has no name until all its ranks open a file together, unless `SHEAF_EVERY_RANK=1` is set. One more look-up in MPICH's `MPI_Init`.

# On ordinary paths, an outage during an open was taken for a rival

**Showed.** The open gave `MPI_ERR_FILE_IN_USE`, although no other job used the file.

**Found by.** A tester of the clients.

**Cause.** A rival's commit removes the job's lock, and a lock that could not be read counted as removed.

**Fix.** The two are told apart. After a fault the open tries again, and then fails with that fault. It does not go on in place.

**Test.** `paths/outage_in_an_open_is_taken_for_a_rival`.

**Cost.** Such an open takes up to a second longer to fail.

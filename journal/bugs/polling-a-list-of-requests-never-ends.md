# Polling a list of requests never ends

**Showed.** Under MPICH 5, a program polled `MPI_File_iwrite_at_all` on a stored file with `MPI_Request_get_status_all`, `_any` or `_some`. None ever saw its end. On a plain file or an ordinary path the program works.

**Promise.** Rows 138 and 22.

**Found by.** A tester of the clients.

**Cause.** Only the waits and tests that `shim/requests.c` takes over complete such a request, and it lacks these three of MPI 4.1.

**Fix.** None yet.

**Test.** `stored/polling_a_list_of_requests_never_ends`.

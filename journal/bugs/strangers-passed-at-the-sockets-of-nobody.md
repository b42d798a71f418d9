# Strangers passed at the sockets of a job that ran as 65534

**Showed.** In a user namespace in which the job's user is 65534, a rank began its handshake with a stranger who held the name of the node's socket. In a folder that check is the only one.
Such a user's `sheaf export`, `import` and `up` also took a stranger's file or folder in a sticky directory for their own.

**Found by.** Reading, as the twin of [an earlier bug](job-of-nobody-trusted-strangers.md).

**Cause.** All who are not mapped show as 65534, and these places believed that number if it was their own.

**Fix.** Such a process asks the kernel whether it may signal its peer, through the socket's pidfd. The commands ask whether they may open the file with `O_NOATIME`.

**Test.** `interfaces/stranger_passes_at_the_socket_of_a_job_that_runs_as_nobody` and `interfaces/stranger_passes_for_a_command_that_runs_as_nobody`.

**Cost.** Such a user's processes take each other for strangers unless they share a namespace of process ids. Two such ranks on one node still joined and saved. `sheaf up` refuses him a folder that is root's or a symbolic link. Other users make no further call.

**Older kernels.** Those before 6.5 have no pidfd for a socket. There the peer's number was used, which may have passed to a process of this user's after the stranger's has ended.
A shim that plays such a kernel showed it, as the first test's third case. There such a user's process now trusts only itself, so each of its ranks counts as a node.

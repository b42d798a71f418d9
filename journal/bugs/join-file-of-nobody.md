# Root accepted a join file of user 65534

**Showed.** Found by reading. A process of that user, in a folder that it may write, could have given root's leaders an address and a secret
of its own.

**Cause.** That owner was accepted everywhere, for the sake of file systems that map root to it.

**Fix.** Root accepts such a file only if a file that it makes beside it gets that owner too.

**Test.** `root_takes_no_file_of_nobody_where_its_own_are_roots` in `net/src/os/private_file.rs`. No file system that maps root was tried.

**Cost.** On such a file system, each of root's leaders makes and removes one more file as it joins.

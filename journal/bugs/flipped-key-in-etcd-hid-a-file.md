# A flipped bit in a key of one etcd member hid a file

**Showed.** An export that asked that member said that the file had no checkpoint, and another never returned. By the code, maintenance that asked it would free the file's objects.

**Found by.** A developer, while fixing its twin.

**Cause.** A record's checksum says nothing if the record is not found.

**Fix.** The head has a digest of all the records of files. Every read of them all is checked against it. Before a catalog that has started from its disks is verified, each member is read. So it is before any swap on a file until then, which the members could otherwise judge differently. If one lacks a record, the catalog is marked as outdated, and `sheaf recover` rebuilds it. A key that rots while its member runs is still found, and fails the checksum.

**Test.** `servers/flipped_key_in_etcd_hides_a_file`.

**Cost.** After a cold start of etcd, each server that verifies it, and each call that comes before that, reads all files from each member, and waits 2 s for a member that is silent. Not measured.

**Found later, by a review of the fix.** The client left out an answer's key if it lacked the prefix `items/`. So one bit there, in a running member, made up to half of all exports say that the file
had no checkpoint. Such a key is now kept, and fails its checksum: `servers/key_that_rots_in_a_running_member_hides_a_file`.

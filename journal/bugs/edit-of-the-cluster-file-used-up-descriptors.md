# An edit of the cluster file used up a rank's descriptors

**Showed.** A rank had 120 stored files open on ten servers, and an eleventh was listed. Its descriptors went from 149 to the limit of 1,024, and 27 closes failed.

**Found by.** A tester of the fix by which [an open file follows the cluster file](open-file-kept-an-old-cluster-file.md).

**Cause.** Each open renewed its own context, and each renewal dialled all the servers for itself.

**Fix.** All renewals of a context share the servers of the latest one, if they have the same list (`coordinator/src/context.rs`).

**Test.** `stored/edit_of_the_cluster_file_uses_up_descriptors`.

**Cost.** After an edit a process keeps the links of the newest list, beside those of its first, and of any list that an idle open still has.

# A hung cluster file stalled open files

**Showed.** While the cluster file hung, each read from four open files waited 1 s, and left a thread behind. After 64 of them no host name could be dialled, and a read failed with all servers up.

**Found by.** A tester of the fix by which [an open file follows the cluster file](open-file-kept-an-old-cluster-file.md).

**Cause.** Every look at the file took a new thread, from the pool that also resolves names, and waited for it afresh.

**Fix.** A process has one read of the file in flight (`net/src/os/cluster_file.rs`). Callers share it, and nobody waits once it is 1 s old: they get the lists that were last read.
If it began before a call and ends in time, that call waits for the next too, so as not to miss an edit.

**Test.** `stored/hung_cluster_file_stalls_every_read` and `stored/hung_cluster_file_stops_dialling`.

**Cost.** A process sees no edit until the hung read returns, even if the file has been replaced by one that answers.

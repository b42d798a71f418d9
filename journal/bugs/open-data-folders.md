# Any local user could read the servers' disks, and lock a cluster

**Showed.** Under the usual umask a user without the key read a checkpoint from the servers' folders. With `flock` he kept dead servers from
starting, and hung `sheaf down`.

**Found by.** The outside review.

**Cause.** Data folders and their files took the umask, and the commands locked the cluster's folder itself, which anybody may open.

**Fix.** Servers and catalog members close their folders as they start, also folders that exist. A server's files have mode 0600. The
commands lock `DIR/lock`, which has that mode too. A folder that is sticky or another user's is left as it is, with a warning.

**Test.** `interfaces/servers_data_is_readable_without_the_key` and `interfaces/stranger_locks_the_cluster`.

**Cost.** A backup of a data folder must run as its owner, or as root.

**Attacked.** Another user, who had been given the key, listed what he could read of a running cluster: its logs, pid files, cluster file and
key, and nothing in `data/`. No file that he can open is ever locked.

# Two of three etcd members

After a power cut, with ten servers and two of the three members back, no job could join. The two [waited for the third](catalog.md#a-member-that-returns),
because one of their disks might be old. That rule dates from when a lost write was a lost checkpoint. Now the servers
[verify each incarnation](recovery.md) of the catalog, so it costs only a `sheaf recover`.

## Why the rule could not just be deleted

Let A and M commit a write while B lags. M goes back to an old disk, and starts with B.

- **The incarnation was Raft's term, which can repeat.** The same two disks elect in the same term each time, and A may have been in it too.
- **A can mix its history in.** It has applied other entries at the same places in the log, and Raft never looks at those again. If it is
  running, or later starts from its disk, the members give different answers under one term. No verification of one member covers another.

| option | why not, or why |
| --- | --- |
| start from the disk after a wait, as plain etcd does | both faults above |
| the pair removes A from the membership | A can talk to them until that is done, and may win an election |
| `--force-new-cluster` on the longest log | drops entries past the stored commit index, which lags. And one member alone is then a quorum, so there can be two |
| `etcdctl snapshot restore` | reads only the database, which lags the log, so most power cuts would need a recovery |
| **each start from disks draws a number, and members demand it in each other's certificates** | chosen |

The others were only reasoned about. Each member already signed its own certificate, and etcd has `--peer-cert-allowed-hostname`. So
a member of another incarnation fails the handshake, whether it returns a year later or was running all along. A client reads
the number from the certificate of the connection that answered, which costs no request. It no longer changes with each election, so the servers verify less often.

The member with the longer log draws the number and invites one other. No third disk ever starts in that incarnation, and so it loses
nothing: later members join blank, as before. The two wait 10 s for the third. If it comes, the shortest log stays out, so one old disk still costs no recovery.

## What that brought with it

**Two disks must be of one incarnation.** Otherwise a later power cut could pair A's disk with B's. Each disk records where it last ran
(`core/etcd_start.rs`). A start in which its log did not change does not count, or one failed start would keep an honest pair apart.

**Somebody must end an etcd that is left behind.** It is harmless, but it would never rejoin. So `sheaf catalog` no longer becomes etcd, and runs
it as a child. It starts over if etcd has no leader for 10 s, or at once if both others are waiting. That also lets a member restart while another is away,
which used to stop the catalog for good. `sheaf status` gives etcd's own process id, and the member ends when that process does.

The child outlives a killed member by a moment. On a loaded machine a test started the member again in that moment, and its port was in use. A member now waits for
its port and its folder. With the check of the certificates taken out, or that of the disks, a test fails for each.

We had hoped to delete code, and the change adds about 400 lines.

## What is left

- A member cannot pair with one that is blank, or that missed its last start from disks. If A misses one power cut and B the next, before A has
  rejoined, A and M wait for B. The log says so, and how to format and recover instead. The same holds if M is lost while A is still behind.
- An old disk from before its member last rejoined has an identity that the other member may have removed. Those two then wait for the third.
- The simulator has no etcd, so all this is tested only with real processes. A member behind a partition is played by one that is paused.

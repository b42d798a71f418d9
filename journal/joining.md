# Joining through a folder

The first folder backend joined as a cluster does: the root's address in the catalog, and one key for each user in the
folder. That had three faults.

- Every rank opened the folder and read the key. On first use they all raced to make it. The key lasted for ever.
- Only the root wrote anything. With a preloaded `EDQUOT`, it got `SHEAF_NO_SPACE` at once, and the other nodes got
  `SHEAF_PEER_LOST` when their ten minutes were up. `sheaf ls` and `sheaf rm` failed too, so the user could not get out.
- A leader listened on the address of its host name, which is often 127.0.1.1.

## The secret

| option | verdict |
| --- | --- |
| keep the user's key, and let only leaders read it | simplest, but it stays on disk, and in backups, and opens all that user's jobs |
| a secret in the catalog's record of the run | the catalog is readable by all who may read checkpoints |
| **a private file for each run, removed when it has joined** | chosen |

I expected MPI-IO to rule this out, since it runs several jobs on one runtime. But in a folder only leaders use the network,
and each already had a `Host` of its own. So the secret belongs to that host (`Machine::for_leader`). It is 32 bytes, from
which every holder derives the same Ed25519 key, and the handshake is the cluster's.

Local sockets are checked with `SO_PEERCRED`, at both ends. Their names can now be guessed, so another user on the node
can take one first. The job then gets `SHEAF_DENIED`, and tells that user nothing.

A user who may write to the folder could plant a file with a secret that they know. So a file counts only if its mode
shuts others out. Comparing its owner would be the usual test, but NFS maps owners; it is needed only for root.

A job that is killed while it joins leaves its file, which later jobs remove by its date. The simulator showed at once that
one wrong clock then removed the file of a live job, whose nodes waited in vain. So a waiting root checks that its file is
still there, and writes it again.

## What it asks of the file system

System calls on the folder, as changes/syncs/lookups, for one process of 64 ranks on 8 nodes, on a local disk. From
`strace`, by [count.py](results/joining/count.py); the raw results are beside it.

| | join, before | join, after | a save |
| --- | --- | --- | --- |
| a rank that does not lead | 0/0/3 | **0/0/0** | 0/0/0 |
| a leader | 0/0/25 | 0/0/6 | 1/1/1 |
| the root | 6/4/37 | 10/5/31 | 9/8/12 |
| the root, on first use | 12/9/18 | 118/12/121 | 9/8/11 |
| a leader, if rank 0 is 60 s late | 0/0/669 | 15/4/49 | 1/1/1 |

Multiplied out for 8,192 ranks on 512 nodes, which was not run, a join goes from about 36,000 lookups to 3,000. While
rank 0 is late, leaders look after a quarter of the time that they have waited, and at least every 4 s. That settles at
150 listings a second in all, and 30 probes of four changes each. It was 2 lookups by each leader every 0.3 s.
The cost is that a join whose rank 0 is late ends up to 4 s after it comes.

## When the root cannot write

No node can tell another, so each has to find out for itself.

| option | verdict |
| --- | --- |
| every leader writes a probe when it starts | 2,000 changes in one directory in every healthy join |
| every leader tries a swap in the catalog | they would all race, and each loser reads the winners' entries |
| the root writes its failure in a file | it cannot write; and a later run of the same name would believe it |
| **a leader that has waited 5 s writes a probe, and believes two failures** | chosen. A healthy join makes none |

If only the catalog refuses, the root still writes its file, keeps the run in memory, and passes any failure down the tree.

A folder that is not shared has no sound early sign. That it is on ext4 proves nothing, since that node may be the NFS
server. So there is a warning after 20 s, and the status is that of a rank that did not arrive.

## Reading without writing

My first plan was for the catalog to fall back on memory whenever a write was refused. That is unsound: a rank that has
lost its leader would "give up" in its own memory while the root commits. So only a run that the folder never recorded
is kept in memory, and its leaders tell its ranks so. For the same reason, a recorded run whose catalog stops taking
writes must wait. To make that rare, a new run is kept in memory as soon as the reserve is down to its last quarter.

At first any job on one node could read in that way on a full folder. The simulator objected that such a job went on
refusing saves after space had been freed. A single rank now moves its run to the folder when it next saves. Several ranks
could not agree on when that had happened, so they are refused when they join. For a while they could still read from a
read-only folder. But if their leader died in a read, some could see success and others `SHEAF_PEER_LOST`, against promise 2.
So now only a single rank reads without writing.

Trying real failures found three more things:

- With no inodes left, the reserve's bytes were no help, and `ls` failed. The reserve now has 96 empty files too, which
  is what first use pays for above.
- Giving those up one at a time hung a job. An entry that starts a generation needs three, and each failed try kept one.
- A leader that found the folder missing failed before its own rank could greet it, and was started again for 20 s.

Beyond a quota, freeing the reserve frees nothing. I had `sheaf rm` delete the data first then, and the record afterwards.
The simulator found the case where the second step is refused too: a removal that failed had left a listed file without
its data. That is worse than asking the user to free something else, so it is gone.

Full disks and missing inodes were tried on tmpfs, and read-only mounts and permissions for real. Quotas and the lack of
hard links were tried only with a preloaded library that returns `EDQUOT` and `EPERM`.

## One address or several

A leader could offer all its addresses, and others try each. But an address that drops packets costs seconds on each of
thousands of links, and a container bridge has the same address on every node, so a dial reaches the wrong process. The
nodes of a job are nearly always alike, so one rule gives them one network. Where it does not, the message names both
addresses and `SHEAF_INTERFACE`. This was tested with namespaces and veth pairs, and not on real InfiniBand or Slingshot.

The first rule went from the fast networks straight to the default route. It failed on the first real machines that we tried: each had
the same private address there, and reached the others by a second interface. The message said so, and nothing was saved. The address
of the host name, which launchers use too, now comes before the default route.

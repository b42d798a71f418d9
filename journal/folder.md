# Saving to a folder

**The log, the staged names and the reclaiming that this entry describes have been [replaced](folder-directories.md).** Its last version is
5b18440. The seam for bytes and the two formats stand.

A new user at a computing centre could not get past the first step of 0.2: it wanted ten storage hosts, three for etcd, root,
and one key for everybody's files. That user has a shared folder and a batch job. [The guide](../docs/folder.md) says what they
get now. These are the decisions behind it. Options without numbers were weighed by reasoning, and only the chosen one was built.

## Where the seam is

| option | why not |
| --- | --- |
| Run storage servers inside the job, each on a directory | It keeps all the code, but a byte would cross a socket for nothing, and a reader would need servers too. It cannot write a flat file |
| A second library beside the first | The tree, the planner and the commit rules would exist twice |
| **A writer and a reader of one segment** | Chosen. A backend stores a string of bytes and reads a range of it back (`store/storage.rs`) |

Indexes, manifests, layers, gathering and the exchange are above the seam, and did not change. Two smaller things were put below it
with almost no code. The catalog was already a key-value trait, so a folder only had to implement that. And a flat file is a
manifest with one layer, whose blobs say "at their own offsets" where the others give a position. So a flat checkpoint has checksums,
and is read, verified and exported by the same code. The tests of patterns, arrays, bad input and the C interface passed on both formats
the first time that they ran.

Making durable, reclaiming and verifying are *not* shared. On servers they are about parity and confirming, and in a folder about
directories. As one trait, most methods would have had one real implementation and one that is empty.

## Deciding an outcome

`link` of a synced file to the next number of a log has exactly one winner. Two things remained.

**Old numbers must be removed, and a paused writer could then win one again.**

| option | |
| --- | --- |
| Never remove them | A lease is renewed every four seconds of a call, so the directory grows without end |
| Raise a floor, and check it after linking | The check is a read, and a client may answer it from its cache |
| A directory for each generation, removed as a whole | Removing is not atomic. A writer can link into a directory that is half emptied |
| **Take away the link's source** | Chosen. Entries get their private names in a staging directory, which is removed before any entry that came through it. A paused writer then has nothing to link, and it is the server that says so |

**A read may be stale.** A client can cache the absence of the next entry, and would then tell a rank that a file has no such
checkpoint. No portable call asks the server without changing something. So whatever is told to a rank rests on an entry that was
appended, even an empty one: winning number N proves that there was no other. That costs nothing in a save or a restart, which
append anyway. The exception is a run that is already lost. That is final, and thousands of ranks may ask at once, so they only sync.

## A flat file is never replaced by an older one

A coordinator that is paused between its commit and its `rename` could put checkpoint 5 over 6.

| option | |
| --- | --- |
| Check the catalog just before renaming | It can be paused after the check |
| Rename first, and commit afterwards | A failed attempt would become visible |
| Make `DIR/FILE` a symbolic link | It is not an ordinary file, and has the same race |
| **Rename a name that exists once** | Chosen. The image gets a staged name before the commit. Anyone who learns of the commit renames it, and the next save does so before it begins. The late rename finds no source |

The same rule covers a coordinator that dies there: the ranks that learn of success from the catalog publish before they return.

## Dead jobs

There is no process to watch leases, and a job may be too short to outwait one. But the usual dead job was saving the very file
that its successor saves. Once the successor has committed, the other attempt is bound to conflict, dead or alive. So it is given
`SHEAF_CONFLICT` at once, and its directory is removed, with no clock at all. Other attempts were at first watched for the length of their lease,
and are now [judged by dates](folder-faults.md#dead-jobs).

## `SHEAF_KEEP`

A file remembers the number. We let a later job raise it and not lower it, for the reason that a cluster's `keep` is in its catalog:
one mistyped setting must not drop checkpoints.

## A real loss of power

Five virtual machines: one with Ceph's monitor, metadata server and one disk, and four with `ceph-fuse` and two ranks of each of two jobs. The
jobs ran `testing/power_loss.c`, one in each format, and saved 98 MB again and again. Four times, all five machines lost their processes and
the disk its unsynced writes, at once and in mid-save. Each time both jobs restarted from the last save that any rank had seen succeed, with no wrong
byte, and the flat file was that checkpoint before any job had touched it ([the log](results/machines/folder-power-loss.txt)). Four cuts cannot
hit every step. [The simulator](folder-faults.md) does that.

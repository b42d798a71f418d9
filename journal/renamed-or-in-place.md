# An ordinary path is renamed or written in place, never both

## The problem

Under `SHEAF_PATHS` a close renames a new inode over the file. Some files must keep theirs: for a second hard link, another owner, or a descriptor.
Two mechanisms tried to give those both things. The *copy back* committed a new inode, copied it into the old one, and gave that the name again.
The *stand-in* gave the name to a copy, wrote the old inode under a draft's name, and renamed it back. Every open by only some ranks used the second, since a rank outside might have a descriptor.

Each has a time in which two inodes stand for one file. A crash, a `chmod`, a reader or a rival in that time met the wrong one. Locks, a marking attribute, resting drafts and a rescue
of stranded readers each closed one case and opened a narrower one. Seventeen scripts of open bugs came from this.

## The options

| option | result |
| --- | --- |
| go on patching | the list of open bugs grew with each round |
| always rename, as `mv` does | a prototype changed 44 scripts, and lost writes with no fault when two ranks opened two links |
| leave such files to MPI | right, but a crash destroys the only version |
| write them in place, beside a synced copy, and do so for every open by some ranks | PIO and WRF open on some ranks, so the main users would lose their automatic restart |
| **the same, but opens by some ranks are renamed unless the job is known to have the file open** | chosen |

## The rule

The first open decides. A file with a second link, with rights that a new file cannot be given, or that the job has open, is its own draft: MPI opens the program's path.
Its copy is `NAME.JOB.previous`. While that exists, other jobs are refused, which is both the guard against a torn restart and the lock between two writers.

- **The copy is named for the job**, not the draft. A retry after a failed close then finds it, and does not replace it with a copy of the torn file.
- **Who has it open** is known from the opening ranks' descriptors, from a note that a reader on some ranks leaves, and on a local disk from a refused lease.
  A lease that cannot be asked for means nothing. Without the note, a prototype gave 340 stale reads of 2,000. The note needs no lock: the reader makes it and then looks for the lock, and a writer does the reverse.
- **Sheaf's own links** are counted by listing, not by notes, and three looks must agree. A wrong count would cost a file its automatic restart.
- **A lasting fault fails the open.** It used to leave the file to MPI after a second.
- **A failed close leaves a note**, at which the draft's other handles look before each access. Independent calls on a whole job's writing handle skip that, since thousands of ranks would ask one metadata server at each write. Their close fails anyway.
- **The replaced version stays**, since Python closes a file after an exception just as after a save. It is the link that the commit had made for its way back, so it costs no copy.
  Letting the leader remove it at its own exit was the first idea, and fails in the very case it is for: one rank raises, and rank 0 exits with 0.
  MPI is gone by then, so the ranks meet in pairs at symbolic links, and the last removes it. That is about two calls a rank.
- **Room.** A new file's size is unknown at the open, so a write that finds no room removes replaced versions and is tried again. At first only drafts' writes were carried on after a short one, and OMPIO then cut an uncovered history file at 5 of 8 MiB.
  An open removes unsynced drafts if the old version's size does not fit, or twice that of a draft which had outgrown it. On a local disk a lease spares a living job's.

## What it gains and costs

Write calls and syncs for a file of 64 MiB, from two ranks under MPICH. A copy takes 64 writes.

| save | writes before | now | syncs before | now |
| --- | ---: | ---: | ---: | ---: |
| emptied and rewritten, by all ranks | 4 | 4 | 6 | 6 |
| the same, by one rank | 67 | 3 | 7 | 4 |
| with a second link, emptied and rewritten | 68 | 68 | 8 | 11 |
| with a second link, overwritten | 132 | 68 | 10 | 11 |

Links, owners and changes of rights now outlast any crash. In return, a crash in place costs the user one `cp`, and other names and readers see each write, as they do without Sheaf.

One case got worse. If ranks open a file separately, and one that comes later has a descriptor, the first cannot know, unless that can write and the disk is local.
It may have committed before the other makes any call.

## What a second reader found

**That case lost writes in silence.** With leases refused, as on Lustre, eight orders of opens under two MPIs gave 16 wrong results of 16, and every call succeeded.
The first version only gave a notice, and only to a rank that joined the draft with a descriptor that could write.

| option | result |
| --- | --- |
| write in place whenever only some ranks open | rejected above |
| move the descriptor to the new inode with `dup2` | not built: it loses locks and mappings, and cannot bring back what was read or written before the rank's open |
| refuse any rank with a descriptor of a deleted namesake | not built: a program that removes its file, as PnetCDF's clobber does, has those without Sheaf too |
| **the commit notes the inode that it replaces, and an open fails on a rank with a descriptor of that** | chosen: 16 refusals of 16, and none in eight runs that had closed or removed in time |

The look comes after the open, since another rank can begin and commit between any earlier look and the lock. A descriptor that only reads counts too, for its bytes would be stale.
One that has written and been closed shows in the replaced version's size and time, for as long as that stays. Each open pays two small collectives, and one or two listings on its leader.
Four ranks that opened at once then showed two mistakes in that fix. In 15 of 60 runs the rank with the descriptor had opened and *closed* before another began, which renamed the file under it.
So a descriptor that a survey finds leaves a reader's note, which outlasts the handle. And a loop of saves and reads was refused in 5 runs of 6: a copy had got the number of a replaced inode, and passed for it.
A rank that never opens the file through MPI is not seen, nor is what it reads before its open.

**A replaced version cut a stream short.** `fwrite` stored 5 of 8 MiB on a disk where they fit without Sheaf. glibc drops its buffer on an error, so a second try is no cure. The first fix looked at the room once in 256 KiB of `fwrite`,
and [a watch on the disk](#the-replaced-versions-room) has replaced it.

**A fault counted as "no writer".** Three failed opens before the lease had the file renamed under another rank's descriptor. Such questions now give an error, unless the answer can never be had.

**An independent write after another handle's failed close** loses nothing, since its own close fails on all ranks. That stays as it is.

HDF5, netCDF-4, PnetCDF and mpi4py ran under MPICH, OMPIO and Open MPI's ROMIO, with opens by all ranks and by every other one: create, clobber, update, a kill in each, a leaked descriptor,
and a kill in place with the printed way back. None of the 24 combinations read a wrong byte.

## The replaced version's room

After a save of 4 MiB on a disk of 10, `cp` of the file failed, and so would `fprintf`.

| option | result |
| --- | --- |
| wrap more of the C library | it never reaches other programs |
| keep the version only if the disk is roomy at the close | the disk can fill afterwards |
| watch the disk from a thread | `cp` fills a small one between two looks |
| **both, with a margin of the version's size and 1 GiB** | chosen, in place of the wrapper of `fwrite` |

The pause is 100 ms for each margin that is free, up to a minute. So a writer must exceed 10 GB/s to fill the disk unseen. The price is that a disk with less than 1 GiB free keeps no version.

No design gives the rest. A file system takes back no file's room by itself, so somebody must be alive and see the need coming.
After a crash nobody is, and that is just when the version must stay. A user's quota does not show in `statvfs`, and one `fallocate` takes any amount at once.

## The whole job's exit

A version went when the ranks of its own close exited with 0. But a rank that computes can fail, and have the ranks that write close in good order.

| option | result |
| --- | --- |
| agree in `MPI_Finalize` | the exit status comes later |
| the close's leader waits for the others | for ever, if one is killed |
| every rank meets at every version | the ranks times the files, if each rank has its own |
| **all ranks meet once, beside one version, where the other closes leave pointers** | chosen |

A job whose closes were all by every rank pays one more reduction. The last rank removes the versions one after another, which was not timed for thousands of files.

After `MPI_Finalize` a rank can speak only through a file system, and only if it has the layer. One that lacks either is as silent as one that has failed.
So this needs a directory that all ranks see, and proof that all have the layer: an open by all, or `SHEAF_EVERY_RANK`.
Otherwise the close's own ranks decide, and the others count only until `MPI_Finalize`, which waits for them. Keeping the version instead would leave one after every good run of PIO.

## Descriptors on other ranks

A rank that makes no call cannot be asked. Where leases are refused, rank 1's open looks the same whether or not rank 0 has a descriptor, and without one it must rename.
When rank 0 opens later, a descriptor that was only leaked looks like one that has since read old bytes. Moving it to the new inode would let the first kind work and hide the second, so both are refused.

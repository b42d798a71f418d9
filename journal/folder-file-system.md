# Beneath the folder: links, caches, and errors that are told once

## Following no link

Whoever could write a folder could plant a symbolic link in `.sheaf/`, and Sheaf then overwrote or deleted what it led to.
Every path is now resolved from a descriptor of the folder: by `openat2`, or one name at a time with `O_NOFOLLOW` where the kernel lacks it.

- The folder is opened anew for each call, which costs two system calls. A kept descriptor would be dead after a remount.
- `cap-std` was only reasoned about. It follows links that stay inside the folder, and one checkpoint must not stand for another either.
- `rustix` first made its system calls directly, which preloaded libraries do not see. It now goes through the C library.

## Reading without writing

A reader that missed a file used to create one, because [ceph-fuse loses names](folder-speed.md). The renamer does that now, on FUSE
only, in the directories that hold the replaced file's other names. **This has not been run on CephFS.** If the renamer dies between the two steps,
its machine does not see those names until their directory changes. `refresh` has not been run on NFS.

## An error that goes to the wrong writer

On Lustre 2.17 a flat save once succeeded with 8 MB of zeros, after a storage target had evicted a client. Lustre reports a failed
write-back once for each file on each node. So one task's sync probably took the error for another's bytes, and only the first was done again.

Within a process, `SharedWrites` fails every writer that had the image open when any call on it failed. A sync waits for the calls beside it,
and calls are followed to their end when their caller is dropped. The simulator's client now loses every descriptor's pages when one
sync or close fails, and `InjectedBug::UnsharedErrors` puts the bug back. Failing syncs alone did not catch it in 4,000 seeds.
Evicting a client just when another of its writers has unwritten pages does, in 3 of 1,000.

Several processes can share a machine. These options were only reasoned about:

| option | verdict |
| --- | --- |
| any failure fails every result of the image | a process can take the error and die, so each death would cost the whole save too |
| read the image back before the commit | doubles the traffic of every save |
| on Lustre, one process of a machine at a time has the image open | chosen: the usual single writer never waits |

The turn is an abstract socket, so it does not reach across network namespaces. Nor does it bind other programs that open the
unfinished image, or a forked child. So a sync there also [reads back](bugs/lustre-untold-loss.md) what was written. **None of this has been run on Lustre.**

# Pins, and what counts as one

## The problem

A study of a lab's habits copied four checkpoints into an archive with `cp -r`, as the guide says, and then ran one job with the archive as `SHEAF_STORE`. Three of the four expired.
Nor could a lab keep each 1 January, except by such copies.

## Telling a copy

| option | verdict |
| --- | --- |
| the folder's path in the description | a renamed folder, or another mount point, would never expire again. Not built |
| a random token in `FILE.sheaf` | `cp -r` of the whole `FILE.sheaf` copies it. Not built |
| the identity of the description file | `cp -al` keeps it, and a `stat` of a file can wait for a stuck storage target. Not built |
| the identity of `FILE.sheaf` alone | misses a checkpoint that is copied back to where it came from. Not built |
| the identity of the checkpoint's directory alone | misses `mv` into an archive on the same file system. Not built |
| **both directories' inode numbers and times of birth** | chosen. It costs a save two `stat` calls for its own directory, and two for each unpinned older one |

Device numbers differ between clients, so they are left out. A time of birth counts only if both sides have one, since one client of a file system may report it and another not.
That was tested only as a rule, and on no second client.

## Where the pin lies

| option | an earlier build | verdict |
| --- | --- | --- |
| an empty file in the directory | ignores it, and lets the checkpoint expire | no |
| that, and a note `sheaf-keep-4294967295` | keeps all, but writes that number into every later description. A copy lacks the note | no |
| renaming `description` | calls it damaged, and advises removing it. Readers race with the rename | no |
| **a field of the description, with version 3** | says "upgrade Sheaf", and never lets it expire | chosen |

It is the same field as on servers, and `SHEAF_KEEP_EVERY` costs no call. The price is that pinning replaces a committed file. So it happens in the file's turn, by a rename, with the old file's rights,
and after reading the new one back. 5ba9d2ef, started on a cluster with 20 pinned checkpoints, refused `ls` with "upgrade Sheaf", waited in a save with the same words, and left all 20 whole.

An earlier build still lets an unpinned copy expire. Only version 3 for every description would stop that, and then it could read nothing.

## Thousands of pins

The target was a small save that takes at most 1.2 times as long with 5,000 pinned as with two. **It is missed on both backends.**

In a folder, each description lists the numbers that its save found pinned, as series, and the next save does not look at those. Calls on `FILE.sheaf` in a job of two saves:

| pinned | 2 | 12 | 200 |
| --- | ---: | ---: | ---: |
| calls | 376 | 362 | 362 |

What still grows is the length of five listings of `FILE.sheaf` in each save, by the count in the code. One of 5,000 names took 1.8 ms of processor time on ext4. The whole save was not timed on an optimised build.
A cache of the listing would rest on a directory's times, which are whole seconds on Lustre, and the listing decides whether a save has lost its base. Moving pinned checkpoints to another directory would break `FILE.sheaf/N/`.

On servers the number of requests is constant, but each save rewrites the file's whole record, at 192 bytes a checkpoint with six servers. These are medians of 380 small saves by 5ba9d2ef, whose record with a large
`SHEAF_KEEP` is the same, on a machine with a load above 100:

| checkpoints in the record | up to 400 | about 1,400 | about 2,600 | about 4,600 |
| --- | ---: | ---: | ---: | ---: |
| ms | 27 | 53 | 112 | 158 |

The remedy is to move old pinned checkpoints, some dozens at a time, into records of their own. It was not built. It needs no change to the pin's stored form.

## A wrong step

The search of a full folder at first asked of every file whether its newest checkpoint was a copy, one file after another. With 85 ms for each open, a refusal then took over 60 s.
It now leaves a file alone that has no more than it keeps, and that refusal takes 37 s.
